# A pacs.002 reported two payments under one shortened id

**Found by** an independent model tester of the clients and connectors.

**Symptom.** Two `TxId` of 37 characters were both cut to the same 35, one `ACSC` and one `RJCT`.

**Cause.** The reader accepts longer identifiers than the schema, and the writer cut them to fit.

**Fix.** An identifier that does not fit is omitted from its element and given whole in `SplmtryData`, as is a UETR that is no
UUIDv4.

**Cost.** A program that matched the shortened value must read the supplement.

**Test.** `report_long_identifier_whole`.
