# A funder read the issuance balance of another funder's currency

**Found by** an independent model testing release 0.4.

**Symptom** `account position USD` with the key of a EUR funder printed the USD issuance balance. The help called it the sum of the bank's balances.

**Cause** `GetPosition` treated every delegate like the operators.

**Fix** From rules 5 on, a funder gets `missing_role` for any currency but that of its limit. Supervisors and controllers may read all positions anyway. The help says what a delegate sees.

**Test** `scheme::show_a_funder_only_the_issuance_of_its_currency_from_rules_5_on`.
