# The ledger listed an encryption key of small order

**Found by** an independent model testing release 0.4.

**How it showed.** `SetEncryptionKey` with the point 1 was `ok`, and other banks then sent their remittance text in the clear.

**Cause.** The ledger compared the key only with zeros, and an unusable key selected the fallback to clear text.

**Fix.** Under rules 5 every point whose order divides 8 is `weak_key`. The fallback is [deleted](replicas-store-remittance-text-in-clear.md), so such a key discloses nothing under rules 4 either.

**Test.** `refuse_every_encryption_key_of_small_order`. The ledger multiplies by the cofactor, and the model lists the points.
