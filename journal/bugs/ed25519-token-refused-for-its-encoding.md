# A token was refused for its encodings

**Found by** an independent model testing release 0.4.

**How it showed.** `keys bank` failed for a point in a DER BIT STRING, and for a label padded with NUL.

**Cause.** Only SoftHSM's encodings and the raw point were known, and errors of `C_GetTokenInfo` were discarded.

**Fix.** All three encodings of the point are accepted, and a label ends at NUL. The error lists each slot's label or error. A token that claims a clock and reports an invalid time is still refused by the `cryptoki` crate, now with that cause.

**Test.** `accept_each_encoding_of_a_point_and_a_label`.
