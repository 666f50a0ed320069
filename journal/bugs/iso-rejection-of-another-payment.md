# `RJCT` for a settled payment, and other losses under shared ids

| Symptom | Cause | Fix |
|---|---|---|
| A receiver's pacs.028 without agents got `RJCT` for a settled payment | The bank's own write with that `TxId` answered it, whatever else the request stated | A rejection needs a write or a conflict marker that fits the request |
| A payment settled under its agent id got `RJCT AM05` when resent with a `MmbId` for its BIC | It was compared only with the first agent's payment | `PDNG AM05` unless both payments are known to be of one agent |
| An agent named by `MmbId` got `RJCT AM05` under the id of one named by BIC, and could settle later under its own BIC. An id of an earlier release gave `RJCT` too | A conflict counted as proof of one agent | The same rule. The proof is two keys of one kind, or an equal `DbtrAgt` fingerprint, which releases 0.2 and 0.3 also stored |
| A report with `ACSC` was overwritten by one with `RJCT` | Results were compared by id, and the last of a shared id hid the others | Statuses are counted for each id |
| Fresh gateways at a busy bank refused 10 of 120 documents: `earlier transfers were not compared` | They waited for the first read of the history under the timeout of one call, although that read has many pages | The wait has no timeout of its own |
| After that fix, 69 of 120 were still refused, now as `throttled` | The bank had recent transfers with UUIDv8 ids and no origin, which look like an earlier release's. So the first read excluded no date, and each document read the history itself | One read at a time serves all waiting documents. In a repeat of that run, all 120 settled, in 4 s instead of 53 s, though on a less loaded machine |
| camt.053 cut a reference after 280 characters | The writer still made two parts, enough for 175 bytes | As many parts as needed |

Giving agents named by BIC and by `MmbId` separate ids was rejected, even for different amounts: an agent that has settled under its BIC's id
would settle again under its `MmbId`'s. A further id that hashes the amount would avoid that, but a pacs.028 need not state an amount. It was not built.

The first fix answered `PDNG` only if the id had a sharing marker. That left a `RJCT` which was true when given, but not final.

One test expected `RJCT` for a pacs.028 without agents that fits no payment of the bank. A receiver sends the same bytes about a settled incoming payment,
so `PDNG` is the true answer. The test now expects `RJCT` once the request states `DbtrAgt`.

`CAMT/ACCB/TOPG` for funding was in doubt. The schema allows any four characters there, and ISO's external list was not at hand; a public table of a bank's codes has that triple for transfers between own accounts.
