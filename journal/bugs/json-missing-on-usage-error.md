# `--json` printed nothing for an invalid command line

**Found by** an independent model tester of the file commands.

**Showed as.** `submit --json --encoding ansi` exited with 2 and an empty standard output.

**Cause.** The argument parser printed its error and exited before the output existed.

**Fix.** Both binaries parse through `parse_command_line`, which prints the error's first paragraph as the JSON object.

**Test.** `print_json_object_for_invalid_command_line`, which failed before the fix.
