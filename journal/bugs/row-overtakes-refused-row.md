# Rows were paid ahead of one that was `limit_exceeded`

`submit` promises the order of the file. A row above the key's limit is refused without a record, and the rows behind it in the same request were paid.
A second submission with another key then paid that row last. ISO 20022 documents and the gateway's batches use the same call, and had the same defect.

| Option | Why not |
|---|---|
| Stop between requests only | A request has up to 4,096 rows, and the ledger executes them all |
| A `RequireWrite` before each row | It doubles the operations and the history reads of a repeated file. An expired id is `not_found` to it, so each old row would cost a round trip |
| Read the key's limit first | One more query per call, a second copy of the rule, and no help for `missing_role`, `too_new` or a daily limit |
| Let any refusal stop its request | Requests carry the calls of unrelated callers |

The ledger now has `RequireOrder`, one operation per request. After a write that is refused but may execute later, it answers `skipped` to each unused id, and still answers repeats.
So a row that was paid before keeps its outcome. `too_old`, `id_used` and another bank's account stop nothing, because those rows can never be paid.
A request that is refused as a whole ends the call. Under rules 3 the operation is `malformed`, so the SDK sends the request again without it, and never shares such a request with other calls.

A test on real processes then found a path around it. An ISO 20022 payment that shares its id with another debtor agent's is sent again under its agent id, in a second call,
and was paid ahead of a payment that the first call had deferred. After a deferral or a timeout, that call now only looks its payments up.
