# An invalid `replica.toml` silently stopped the reloading of addresses

Suspected by an independent model tester of the operator's tools, by reading, and then reproduced.

**How it showed.** With a mistyped key in the file, the replica kept the old addresses and said nothing.

**Cause.** The reload ignored every error, to tolerate a file that is being written.

**Fix.** Two failures in a row are logged and raise the alarm `config_invalid`, which also warns that a restart would fail.

**Cost.** None.

**Tests.** `raise_an_alarm_while_the_configuration_is_invalid`.
