# A split amount with a unit paid its first part

**Found by** an independent model tester of the file formats, in a review of the earlier fixes.

**Symptom.** Unquoted `12,50 Euro` paid 12.00, and `1, 250.50` paid 1.00.

**Cause.** A row was refused only if the joined text was an amount that the reader accepts.

**Fix.** The joined text is judged by its shape: a number, then punctuation, a currency, a scale or any one word. Decimals of a
quotient count, and so does an account such as `2,400` before `50.00`.

**Rejected.** Refusing any digits after a whole amount would refuse every file with numeric references. So `33,1415` still pays 33.00.

**Cost.** A whole amount before an unquoted reference such as `50 chairs` is refused.

**Test.** `refuse_split_number_with_any_suffix`.
