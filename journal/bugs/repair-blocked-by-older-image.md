# One damaged image blocked every later repair

Found by an independent model tester of the state and its recovery.

**How it showed.** After its peers had restarted, a replica repaired neither its older image nor any file that was damaged later. With both images damaged, its WAL grew.

**Cause.** A load published only the image that it had imported, so no peer served the older one. Repair never left a file.

**Fix.** A load also publishes the older image, which is then served and scrubbed. A download without a valid answer for 4 s gives way to the next file, and an older image that nobody supplies is removed while the newer is intact. The rotation does not use the fetcher's count of refusals, which silent peers never raise.

**Tests.** `repair_the_older_image_from_restarted_peers`, `repair_other_files_while_no_peer_has_one`.
