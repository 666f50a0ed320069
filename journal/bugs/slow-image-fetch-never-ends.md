# An empty replica never loaded if the fetch of an image outlasted the image

**Found by** an independent model tester of [the previous fix](empty-replica-finds-no-image.md).

**How it showed.** With 700,000 accounts, an image at every checkpoint and peers that serve 100 Mbit/s, the replica was still `transferring` after 45 s, with over 2,000 retargets.

**Cause.** Peers removed an image 2 s after their stored state had left it behind, even during a fetch. And when both images were refused, the loader asked again at once.

By calculation, default parameters are safe while an interval has four records per account: those are larger than the image, so a link that keeps up with the history fetches it in time.
Large payment details cap the interval at half of the retained records, however many accounts there are, so a large state could then have the fault. That was not run.

**Fix.** The server keeps the file open for the peer that fetches it. Expiry unlinks it on time, and only does not reuse it as a spare file. So a faulty peer delays no archiving, and holds one image.
That ends 60 s after its last request, or at its next one if free space is low. After both images were refused, the loader acts on one refusal per poll.

**A second bug.** With the pin, `refill_a_large_index_while_the_peers_merge_and_drop_its_partitions` timed out. The downloads of an earlier target's id partitions continue until the new manifest arrives.
Each refusal of one caused a retarget, which cancelled the request for that manifest, without end. Such refusals are now ignored until the manifest is known.

**Rejected.** Postponing the removal: its schedule also moves segments to the archive, and a restart would find the files.

**Result.** The tester's script is ready after 17 and 19 s, in two runs on a loaded machine.

**Cost.** The disk space of one image per fetching peer, one more `open` per chunk, and up to 100 ms until a new image is noticed.

**Tests.** `fetch_an_image_for_longer_than_peers_store_it` and `pace_the_requests_for_images_that_no_peer_has` failed without their fixes. `pin_no_expired_image_while_free_space_is_low` checks the limit.
