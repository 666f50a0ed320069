# A file was paid twice under a rare encoding

**Found by** an independent model tester of the file formats.

**Symptom.** An unchanged file was paid under `--encoding x-mac-cyrillic` and again under `windows-1251`.

**Cause.** The look-up of other spellings used the list of the code pages that spreadsheets write, while `--encoding` accepts every encoding of `encoding_rs`.

**Fix.** The look-up covers all 36 that decode an ASCII header. Narrowing the option would not have found what earlier releases paid.
The check for misdecoded UTF-8 keeps the shorter list, since each code page in it can refuse an id by chance.

**Cost.** More look-ups for each non-ASCII id. The tester measured 25 to 40 times the time of an ASCII row before this fix; it was not measured again.

**Test.** `look_up_id_under_rare_encodings`.
