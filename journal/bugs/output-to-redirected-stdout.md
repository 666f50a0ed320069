# `--output /dev/stdout >> FILE` erased the file

Found by an independent model reviewer of the code.

**How it showed.** The statement replaced the file's earlier content, with exit code 0.

**Cause.** A redirected `/dev/stdout` resolves to a regular file, which was replaced by a rename.

**Fix.** A path that leads through the process's descriptor directory is written directly: through a duplicate for standard output and error, which shares their offset, and otherwise in append mode.

**Tests.** `append_output_to_a_redirected_descriptor`.
