# Text after a closing quote was joined to the value

**Found by** an independent model tester of the clients and connectors.

**Symptom.** The amount `"12"50` paid 1,250.00, and the account `"2"4` credited account 24.

**Cause.** The CSV library appends whatever follows a closing quote.

**Fix.** The reader keeps the bytes of the record, and refuses such a field in every column that it reads.

**Test.** `refuse_text_after_closing_quote`.
