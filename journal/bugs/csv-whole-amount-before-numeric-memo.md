# One numeric memo refused a complete export

**Found by** an independent model tester of the clients' fixes.

**Showed as.** `2026-12-15,2500,4711` under `Invoice date,amount,Memo` refused the file, as after `Employee ID` and `Invoice`.

**Cause.** [The rule for a numeric note](csv-comma-in-reference-shifts-amount.md) assumed that any ignored column may hold a comma.

**Fix.** It applies only to text that starts in the reference or a note. There, `Invoice 1,250,4711` stays ambiguous and refused.

**Cost.** In a file without a visibly short row, `1001,1002,1234` under `Invoice,amount,Memo` pays 1002 again, as before that rule.

**Test.** Three cases in `accept_ordinary_text_before_amount`.
