# camt.053 was invalid for amounts of 19 digits

**Found by** an independent model tester of the file formats.

**Symptom.** A balance of 20000000000000000.01 EUR was exported with exit code 0, although the schema allows 18 digits.

**Cause.** The writer formatted any 64-bit amount.

**Fix.** The export fails and names the amount.

**Test.** `export_no_camt053_with_an_amount_of_19_digits`.
