# Titles that state a scale, date, status or currency were ignored

**Found by** an independent model tester of the file formats.

**Symptom.** Files titled `Amounts in €'000`, `Status: CANCELLED`, `Amounts in £` or with a later `Pay date` paid plain euros at
once.

**Cause.** Titles had two short word lists of their own, and only upper-case codes counted as currencies.

**Fix.** A title is judged by shape: a bare `000`, a power of ten after an operator, a multiplier beside a currency, a percentage,
a future date, a flag after a label. Labels share the topics of column names. A sign or word names a set of currencies, with which
the debit account or the row must agree. An unrecognized unit after `Amounts in` is refused.

**Rejected.** Applying the topics to every word would refuse `Approved payments` and `Total amount: 1,000.00`. A status without a
label has no shape, and still needs a list of words.

**Test.** `refuse_title_by_its_shape`, `refuse_future_date_in_column_or_title`.
