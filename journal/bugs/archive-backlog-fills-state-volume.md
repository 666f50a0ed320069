# A slow or unavailable archive filled the state's volume

**Found by** reading the fix for [a slow archive](slow-archive-stops-wal-truncation.md), and reproduced on simulated disks.

**How it showed.** Expired segments stayed in the state directory until a write failed, with an error that did not name the archive. `disk_space` came only 2 GB earlier.

**Cause.** The alarm assumed that the retention bounds the state, and nothing bounded the backlog.

**Fix.** While there is a backlog, `disk_space` charges a day's growth to the state. The replica exits, naming the archive, when less is free than the backlog occupies and than half of `low_disk_bytes`.
The first condition keeps a short outage from stopping a replica on a small volume. The next load archives the backlog until it has room.

**Rejected.** Deleting the backlog and refilling it later loses history if all operators have the same fault. Slowing the ledger lets one replica stall the others.

**Cost.** The replica stops up to 1 GB earlier.

**Tests.** `stop_before_the_backlog_of_a_slow_archive_fills_the_state_volume` and `charge_the_state_volume_with_the_growth_while_the_archive_is_too_slow`.
