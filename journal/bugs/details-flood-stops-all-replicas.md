# One bank's payment details filled every state volume

Found by an independent model testing release 0.4.

**How it showed.** Payments with 8 KB of details made the state 20 times its retention, and all replicas exited on a full disk.

**Cause.** The retention counted only records. Also, the state stores all records since its older image, and images were due by a count of records.

**Fix.** Under rules 5, details count toward `retention_bytes`. Once they are half of it, an image is due after half of the retained records at the latest. A byte of details now costs what a byte of a record does, so they need no budget of their own.

**Cost.** If every transfer has 340 bytes of details, the state holds a fifth of the records; the id index and the archive have the rest. A load decodes four more fields of each write. The bug remains until rules 5 are active.

**Tests.** `count_details_toward_the_retention_from_rules_5_on`, `bound_the_stored_details_whatever_the_interval_between_images`.
