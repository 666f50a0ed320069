# The offline tools misjudged a state that a transfer had removed

**Found by** reading [an earlier fix](transfer-removes-checkpoint-blocks-prune.md), and reproduced with the commands.

**How it showed.** The transfer moves the whole stored state to the archive, but `archive export --prune-above 0` left those segments (6 of 21), so it could not relieve a full archive.
`audit` and `backup create` said that the checkpoint "is missing or does not match the certificate".

**Cause.** The export took the retention of `checkpoint.expired` as the end of the archive. The other two did not look for that file.

**Fix.** Every sealed segment of a removed state counts as expired. `audit` and `backup create` name the transfer and the remedy; there is no complete state for them to read.

**Tests.** `crates/cli/tests/processes/archive/removed_state.rs`.
