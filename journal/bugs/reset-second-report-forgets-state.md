# A report after an abandoned approval omitted the replica's state

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Three replicas held a state together and approved a lossless plan. The operators abandoned it and reported again. The second plan needed `--accept-loss` and dropped 100,000 of 100,500 saved transfers.
- **Cause.** `approve` renames the checkpoint file of a damaged state to `checkpoint.withdrawn`, and `report` read only `checkpoint`.
- **Fix.** Without an intact `checkpoint`, a report offers the withdrawn one, but never as a state that the replica loads alone. A plan can use it only as a split state, which the approvers verify and `apply` installs.
- **Rejected.** Renaming in `apply` would verify the state once more, and would still hide it from a second reset before the replica has recovered.
- **Cost.** If no checkpoint of a lossy reset survives, the next plan sees the state that it withdrew, as it sees that of a replica that did not approve, and needs `--accept-loss`.
- **Test.** `report_a_split_state_again_after_an_abandoned_approval`.
