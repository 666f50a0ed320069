# The statement of an ended day changed with later openings and closings

**Found by** an independent model testing release 0.4.

**Symptom** Yesterday's final statement gained an account that was opened today, and lost an idle one that was closed today.

**Cause** The export took the list of accounts and `is_closed` from the present tables, which have no opening or closing time.

**Fix** An account with entries or a balance was open. At the first account with neither, the export reads the bank's feed from the day's end until now, and undoes the later openings and closings. If no account remains, it writes the bank's oldest, since the schemas require one.

**Rejected** Omitting every empty account needs no read, but drops statements that banks get today. Times in the account row would need a new query and would not cover existing accounts.

**Cost** For a bank with an empty, idle account, the export's time grows with the records since the day, and it fails if no replica has them. Not measured.

**Test** `day_statement::keep_the_accounts_of_an_ended_day_after_later_openings_and_closings`.
