# `backup restore` failed on a volume that held expired payment details

Found by an independent model testing release 0.4.

**How it showed.** It needed more space than it could have, although most of the volume was expired.

**Cause.** `StateFile::is_before` was false for details, so neither a restore nor a state transfer released them.

**Fix.** Both archive or discard the details with their segments.

**Tests.** `archive_the_expired_details_when_a_restore_is_short_of_space`, `archive_the_expired_details_when_a_transfer_is_short_of_space`.

**Later runs.** The script failed in one of four runs at 930ec634, and in one of two at 33876ca4. The restore then needed 793 kB, and the script's volume of about 800 kB had less left. Whether the script or the estimate is wrong was not determined.
