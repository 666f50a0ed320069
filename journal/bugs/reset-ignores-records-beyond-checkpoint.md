# A view reset ignored the only intact copy of an open segment

- **Found by** a developer's reading of the reset reports, and reproduced in the state crate's tests.
- **Symptom.** The newest checkpoint lacked its open segment, and another replica had those records. The reports still gave only an older state or none. By reading, that loses saved transfers unless a WAL leads on from there.
- **Cause.** A report had record hashes only if its own open segment was unverified, and only for its last two files. So it offered nothing beyond an older checkpoint of its own, beyond
  a `checkpoint.withdrawn` from an earlier reset, or when a kill had left more than two files after the other's checkpoint.
- **Fix.** A report has the record hashes of every segment for which it has no certified root. Its own open segment is checked by the same rule.
- **Rejected.** Deleting `checkpoint.withdrawn` after the recovery cures one of the three cases, and that file is what lets a later load free the dropped files.
- **Cost.** Every report grows by 32 bytes per record of its open segment and later ones, up to 75 MB.
- **Limit.** Beyond that size it keeps the segments closest to its checkpoint, to the end of `segment-roots` and to its last file. No test reaches that size.
- **Tests.** `complete_a_state_with_records_*` in `crates/state/tests/recovery/offline.rs`.
