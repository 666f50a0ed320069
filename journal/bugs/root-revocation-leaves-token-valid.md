# A token that root revoked stayed valid

**Found by** an independent model testing release 0.4.

**How it showed.** After root's `token revoke` in a directory of mode 0750, `tokens.toml` belonged to root. The gateway could not reload it, and the revoked token still paid.

**Cause.** A replacement ignored the owner of the file that it replaced, and root's new file went to the directory's owner only if the directory was private.

**Fix.** `assign_owner` in the `files` crate decides every owner. The replacement of a private file keeps its owner, and a group that alone could read it, or fails.
It also fails in a directory like `/tmp`, where any user could have created the file in order to read root's output.

**Test.** `keep_the_readers_of_a_file_that_root_replaces` in `crates/platform/files/src/owner.rs`.
