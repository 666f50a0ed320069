# A dependent of an unmet requirement was paid

**Found by** an independent model tester of the core.

**Showed as.** Of `[RequireWrite{A, 3}, RequireWrite{B, 3}, pay, pay, pay]`, the third payment was made, although neither A nor B had been sent.

**Cause.** A failed requirement skipped its dependents unread. A requirement among them was never evaluated, so its later dependents ran unguarded. The same held for a skipped `RequireIndex`.

**Fix.** Under the rules of version 3, a skipped requirement counts as unmet. Logged blocks of earlier rules replay as before. The model had the same mistake.

**Test.** `skip_the_dependents_of_a_skipped_requirement`.
