# `backup restore` failed on a volume that held expired payment details

Found by an independent model testing release 0.4.

**How it showed.** It needed more space than it could have, although most of the volume was expired.

**Cause.** `StateFile::is_before` was false for details, so neither a restore nor a state transfer released them.

**Fix.** Both archive or discard the details with their segments.

**Tests.** `archive_the_expired_details_when_a_restore_is_short_of_space`, `archive_the_expired_details_when_a_transfer_is_short_of_space`.

**Later runs.** The script failed in one of four runs at 930ec634, and in one of two at 33876ca4. The restore then needed 793 kB, and the script's volume of about 800 kB had less left.

The script was wrong. It sized the volume from the old state, but each state has two to four sealed segments of 158 kB, depending on when its older image was cut.
In both failures of 16 further runs, the backup occupied 840 kB and the whole volume had 799 or 811 kB, so the refusal was right. In all 16, every details file of the old state was afterwards
in the state directory or the archive, unchanged. With a volume of the larger state plus a third of the smaller, the script passed 12 of 12 runs, and failed 2 of 2 with release 0.4.
