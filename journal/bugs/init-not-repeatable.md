# An interrupted set-up command refused its own files

`replica init` wrote `identity` before it allocated the WAL, and then refused a directory with an identity. `keys` and `cluster init` did likewise after a kill.
Cleaning up after an error cannot cover a kill, so each now writes a marker first and removes it last. A start also removes the data directory's marker, before any vote.

`strace` killed or failed the set-up, backup, archive and view reset commands at their writes and syncs. A repetition was refused only once the command's last file was in place.
