# A split amount with a unit paid its first part

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Unquoted `12,50 Euro` paid 12.00, and `1, 250.50` paid 1.00.

**Cause.** A row was refused only if the joined text was an amount that the reader accepts.

**Fix.** The joined text is judged by its shape: a number, then punctuation, a currency, a scale or any one word. Decimals of a
quotient count, and so does an account such as `2,400` before `50.00`.

**Rejected.** Refusing any digits after a whole amount would refuse every file with numeric references. So `33,1415` still pays 33.00.

**No fix is possible** for that row. Every CSV writer writes the amount 33 with the reference 1415 as these very bytes, both releases pay
it as that, and the manual promises to. The other reading, 33.1415 EUR, is no valid amount. The rest of the file does not help: the row has all its fields,
and a file of one row has no rest. `refuse_split_amount_with_arbitrary_excess_decimals` and the accepted `12,1001` differ only in their digits.

**Cost.** A whole amount before an unquoted reference such as `50 chairs` is refused.

**Test.** `refuse_split_number_with_any_suffix`.

**Failed attempt.** A build that takes any digits for decimals refuses `33,1415`. It also refuses the ordinary rows `12,1001`, `500,4711` and `100,20270115` of the existing tests, and was dropped.
