# An ended payment was reported as `offered` or `queued`

The ledger repeats the first result of a write for good. Each interface decided by itself whether to read the present state, and most covered only one of the two results:
`lookup` and `transfer --id` missed offers; `submit`, the notes on a refused file and pacs.028 missed queued transfers; `send_payment` read nothing.

`ResultCode::is_pending` now names both, and `Client::read_current_result` is the one place that maps a state to a result.

`send_payment` cannot tell a repeat from a first attempt. A read after the answer would add a round trip to every offer.
The first fix queued `GetPaymentState` behind the write, but that draws on the look-up budget, so a bank's queries could have delayed its payments. It now queues `CheckTime(0)` ahead
of the write, and reads the state only if the write's sequence is not above that read's. Answering a repeat with the present state in the ledger was rejected: a write would then have two outcomes.

The gateway also fell back to `queued` if the read of the state failed, which the independent record check found. That is now an unknown outcome.
