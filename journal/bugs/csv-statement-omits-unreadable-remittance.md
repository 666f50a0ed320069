# CSV statements omitted unreadable remittance text silently

**Found by** an independent model testing release 0.4.

**How it showed.** On a machine without the encryption key file, `statement` and `day-statement --format csv` had only the `EndToEndId`, and exited with 0.

**Cause.** Both CSV writers dropped the error that XML and JSON report.

**Fix.** The reference ends with `[details unavailable: REASON]`. A further column would have broken readers that count them.

**Test.** `encrypt_the_copy_of_the_payer_to_its_listed_key`.
