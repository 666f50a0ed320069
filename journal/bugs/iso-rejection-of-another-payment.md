# `RJCT` for a settled payment, and other losses under shared ids

| Symptom | Cause | Fix |
|---|---|---|
| A receiver's pacs.028 without agents got `RJCT` for a settled payment | The bank's own write with that `TxId` answered it, whatever else the request stated | A rejection needs a write or a conflict marker that fits the request |
| A payment settled under its agent id got `RJCT AM05` when resent with a `MmbId` for its BIC | It was compared only with the first agent's payment | `PDNG AM05` if the id has a sharing marker |
| A report with `ACSC` was overwritten by one with `RJCT` | Results were compared by id, and the last of a shared id hid the others | Statuses are counted for each id |
| camt.053 cut a reference after 280 characters | The writer still made two parts, enough for 175 bytes | As many parts as needed |

Giving agents named by BIC and by `MmbId` separate ids was rejected, even for different amounts: an agent that has settled under its BIC's id
would settle again under its `MmbId`'s. A further id that hashes the amount would avoid that, but a pacs.028 need not state an amount. It was not built.
