# An id whose letters became `?` was paid again

**Found by** an independent model tester of the file formats.

**Symptom.** A paid file with the id `Счет-1` was saved in windows-1252, and paid again as `????-1`.

**Cause.** Every printable ASCII id counted as intact. The lost letters cannot be recovered, so no look-up finds the first payment.

**Fix.** A CSV id with `?` is refused like one with U+FFFD. A single `?` suffices, as in `Zam?wienie-1`. For the opposite order,
in which an earlier release paid `????-1`, a non-ASCII id is also looked up with `?` for the letters that each encoding lacks.

**Cost.** A new payment whose id has an intended `?` needs another id. An executed one still gets its first outcome.

**Undone.** At first ISO 20022 refused it too. But `?` is in the character set of interbank messages, and XML writers escape what an encoding lacks.

A program that substitutes similar letters (`Lodz` for `Łódź`) leaves no trace in the id; that has [its own fix](csv-id-without-diacritics-paid-twice.md).

**Tests.** `refuse_id_with_question_mark`, `look_up_id_with_question_marks_for_unmappable_letters`.
