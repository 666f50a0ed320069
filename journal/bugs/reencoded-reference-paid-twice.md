# A file was paid again under another encoding if its reference was trimmed differently

**Found by** an independent model tester of the fix that made a match under another encoding require equal terms, which introduced it.

**Showed as.** A file whose reference ends in byte A0 was paid as IBM866 and again as windows-1251, where that byte is a space. An XML
character reference had the same effect.

**Cause.** The comparison encoded the parsed reference again, which no longer shows what was trimmed or was a character reference.

**Fix.** For another reading of the file's own bytes, only the ASCII part of the references is compared. That refuses more new payments
in files with a code page. Keeping each reference's raw bytes would be exact, and was not tried.

A party name that ends in such a byte was paid twice too: trimmed, it was ASCII, so its digest was compared. The parser now records that a transaction
had such a space or a non-ASCII character reference, and its digest is then not compared
(`settle_no_payment_again_whose_party_has_a_space_or_a_character_reference`). So was an id such as `123†` in Mac Roman, which was ASCII once trimmed and
therefore not looked up (`pay_no_id_again_whose_only_non_ascii_letter_another_decoding_trims`).

**Test.** `pay_no_id_again_whose_reference_another_decoding_trims`, which failed before the fix.
