# A partly grouped amount was read as decimals

**Found by** an independent model tester, as a lead.

**How it showed.** `submit --dry-run` listed `1250,000` as 1250, also in JPY, and `1.25.000` as 125000. Release 0.4 has the same reader.

**Cause.** More than three digits before a single mark were taken to show a decimal mark, and trailing zeros were removed before the check for excess decimals.
People also type `1250,000` for 1,250,000. Groups of two digits were accepted with any separator, although the Indian grouping uses no points.

**Fix.** In a currency with fewer than three decimals, such an amount is ambiguous without `--decimal-separator`. `1250.000` between commas is still 1250:
programs write that for a column with three decimals, and a spreadsheet that groups with points does not separate fields with commas. Points separate only groups of three.

**Cost.** Other files with a padded third decimal need the option. They already did for any amount from 1 to 999, and 0.4 documents excess decimals as refused.

**Tests.** `refuse_ambiguous_and_malformed_amounts` and `read_amount_in_currency_of_debit_account`.
