# The refusal of a CSV file listed an unpaid row as applied

**Found by** an independent model tester of the connectors. The listing is new since format version 2.

**Showed as.** A row reused the id of another payment, in a file with an invalid row. The error listed it, and the manual says to remove the listed rows.

**Cause.** The listing used the result of the look-up, without its terms.

**Fix.** Rows whose accounts, amount or reference differ from the payment, or are unreadable, have a list of their own. It asks for a look-up instead of a new id, because an earlier release may have read and paid the same row differently.
A first attempt kept them in both lists, which still called them applied. A second ignored the reference, as another tester showed. Two earlier tests expected that for a changed amount or currency, and now expect the second list.

**Test.** `name_the_rows_of_a_refused_file_whose_ids_paid_other_terms`.
