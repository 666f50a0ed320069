# A transfer was in neither of two consecutive statements

**Found by** an independent model tester of the clients, with a `to` that was 3 s ahead of the ledger.

**Cause.** The ledger ends such a statement at the present, and only camt.053 said so. Later transfers before `to` were in no statement.

**Fix.** `Client::open_statement`, which the gateway and the command use, asks again once the ledger's time has reached `to`. If that is beyond
the timeout it fails with `OpenPeriod`. Reporting the real end was rejected, because CSV has no field for it and callers would not notice.

**Cost.** A caller that passed a distant `to` must omit it.

**Test.** `close_a_statement_only_after_its_period`.
