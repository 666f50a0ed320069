# A reference became a formula after a semicolon

**Found by** an independent model tester of the file formats.

**Symptom.** The reference `rent;=1+1;May` gave the cell `=1+1` in the payee's statement and the payer's results when they were
split at `;`.

**Cause.** The writer relied on quotes, which have no meaning in the middle of such a reader's field.

**Fix.** An apostrophe precedes a formula character after every separator and line break in the text.

**Test.** `escape_formula_after_any_separator`.
