# `--output /proc/$$/fd/1` replaced the redirected file

Suspected by an independent model tester of the operator's tools, by reading, and then reproduced.

**How it showed.** In a script whose output was appended to a file, the command replaced that file.

**Cause.** Only the descriptors of the command's own process were recognized.

**Fix.** A descriptor of any process is appended to. If it is the file of the command's own stream, that stream is used, so both share an offset.

**Cost.** None.

**Tests.** `append_output_to_a_redirected_descriptor`.
