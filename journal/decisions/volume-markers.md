# Volume markers

**Problem.** With a tmpfs unmounted from `data`, `data/state` or `data/wal`, a replica of format 3 became ready and refilled the disk beneath it.

| Option | Verdict |
|---|---|
| A marker inside the volume | An emptied or replaced disk lacks it too, and must recover without an operator |
| The volume's UUID, stored outside | Refuses a replaced disk |
| `/proc/self/mountinfo` | systemd bind-mounts `StateDirectory` for the service alone, so a command outside it would see a missing mount |
| Refuse only an empty directory | The disk beneath a mount often holds an older copy, with an outdated voting record |
| The path of the mount point, stored outside; mounted means another device than its parent | Chosen |

With the marker, the same runs exit and write nothing, and a new empty tmpfs is refilled. A mount that is already missing at the first start after an upgrade is not detected.
