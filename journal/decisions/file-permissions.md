# File permissions

Version 0.1.0 left modes to the umask: under umask 000 the data directory was 0777. `keys bank` made no sync call
(strace), and a restore as root left files that belonged to root.

| Option | Verdict |
|---|---|
| `umask(077)` in `main` | One line, but it misses programs that use the SDK and all existing directories, and syncs nothing |
| A mode at each call site | The release did that for keys and reset reports, and missed the rest |
| One crate that creates every file | Chosen |

With mode 0600, what root restores is unreadable to the service. Dropping privileges would lose access to a backup that
only root can read, and a `chown` at the end is too late for a running replica or an interrupted command. So an entry
gets the owner of its private parent directory when it is created.

An existing directory is walked only if its own mode is open, so a large archive costs a later start nothing.

The cost is in `cluster init`, which now syncs two files and a directory for each of 1,800 banks: 5.5 s on two cores
(debug build) against 0.35 s (release build), one run each on a busy machine. A real member creates one bank.
