# Journal

Each decision names its problem, the options with their numbers, and what failed. [`bugs/`](bugs) has one file per bug, named after its symptom.
An entry describes the code of its time; [`docs/`](../docs) describes the present.

## Ordering

- [Block time under wrong clocks, and the rules version](decisions/block-time.md)
- [Certified commits and suspended timers](decisions/certified-commits.md)
- [Splitting the consensus engine](decisions/consensus-components.md)
- [One sync and one certificate per block](decisions/cost-per-block.md)
- [Epochs](decisions/epochs.md)
- [Fast commit](decisions/fast-commit.md)
- [Observers](decisions/observers.md)
- [Ordering protocol](decisions/ordering-protocol.md)
- [Review of the ordering protocol](decisions/protocol-review.md)
- [Restrictions across a lossy view reset](decisions/reset-restrictions.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Refusing a change that would stop commits](decisions/safe-changes.md)
- [Five seconds under two censors](decisions/two-censors.md)
- [View reset](decisions/view-reset.md)
- [Voting record](decisions/voting-record.md)
- [The write-ahead log](decisions/write-ahead-log.md)
- [When a key has never signed](decisions/first-use.md)
- [What a lossy reset starts from, and what it ends](decisions/reset-sources.md)

## Dissemination and leader changes

- [Credit is paced by rate, and only the peers' one-way delay slows it](decisions/credit-by-rate.md)
- [The rate on uneven, policed, lossy and jittery links](decisions/link-rate.md)
- [The receiver enforces credit: a debt waits in the queue of the grants](decisions/enforced-credit.md)
- [Credit on idle links, and small requests on full ones](decisions/credit-on-idle-and-full-links.md)
- [The allowance is a window](decisions/allowance-as-a-window.md)
- [One window type, and reports instead of guesses](decisions/delivery-windows.md)
- [Dialling a name with several addresses](decisions/dialling-several-addresses.md)
- [Floods, and the cost of suspecting a leader sooner](decisions/floods.md)
- [A leader that orders only forwards](decisions/ignored-banks.md)
- [Digests in blocks against inline bodies](decisions/inline-bodies.md)
- [epoll against io_uring](decisions/io-uring.md)
- [Fair queuing in the lanes](decisions/lane-fairness.md)
- [Lanes, one leader monitor, and handover](decisions/lanes-and-leader-monitor.md)
- [Credit from the receiver: built, not shipped](decisions/receiver-credit.md)
- [A relay budget, relaying followers and one timeout](decisions/relay-budget-and-one-timeout.md)
- [Request routing and authentication](decisions/request-routing.md)
- [Saturated links](decisions/saturated-links.md)
- [Followers judge a slow leader, and lanes carry the steady load](decisions/slow-leaders.md)
- [Transport and threads](decisions/transport.md)
- [A short uplink queue instead of an excuse for saturation](decisions/uplink-queue.md)
- [A slow successor of a slow leader stays](decisions/slow-successor.md)
- [One clock for all complaints, and the waits that remain](decisions/one-monitor-clock.md)

## Ledger

- [Confirm a stated owner instead of naming it](decisions/account-owners.md)
- [`not_found` stays final when the clocks step back](decisions/confirmed-time.md)
- [End records: how a hold ended](decisions/end-records.md)
- [Key roles](decisions/key-roles.md)
- [Ledger execution](decisions/ledger-execution.md)
- [Checking every operation on real processes](decisions/checking-every-operation.md)
- [The liquidity queue](decisions/liquidity-queue.md)
- [Payment details beside the history](decisions/payment-details.md)
- [What payments with details wait for](decisions/payment-latency.md)
- [Repeated ids](decisions/repeated-ids.md)
- [Scheme control](decisions/scheme-control.md)
- [Fresh transfers were `too_old` with a retention of 1 MB](decisions/too-old-with-small-retention.md)
- [Offsetting with a guarantee](decisions/offsetting.md)
- [The ledger links a payment to its end and its return](decisions/payment-links.md)

## State and history

- [Keeping the archive complete](decisions/archive-refill.md)
- [`history_unavailable` beside `too_old`](decisions/history-unavailable.md)
- [Tables of 100 million accounts](decisions/large-tables.md)
- [A restart under national load](decisions/restart-under-load.md)
- [Merkle hashing of the tables](decisions/merkle-hashing.md)
- [Look-ups and resends of old ids](decisions/old-reads.md)
- [Seven days of ids in the replicas](decisions/replica-id-index.md)
- [Split the state crate](decisions/state-crates.md)
- [State layout](decisions/state-layout.md)
- [State transfer](decisions/state-transfer.md)
- [Statement indexes](decisions/statement-indexes.md)
- [Volume markers](decisions/volume-markers.md)
- [One verdict on a segment and its payment details](decisions/segment-verdicts.md)
- [Segments share their syncs and round trips](decisions/segment-batches.md)
- [Execution waits for a file](decisions/execution-waits-for-files.md)

## SDK and feeds

- [Cursors that name their history](decisions/cursors.md)
- [Feed lag after outages](decisions/feed-after-outage.md)
- [The bank's index of its ids](decisions/id-index.md)
- [The cost of 1,800 live feeds](decisions/live-feeds.md)
- [One client for expired ids](decisions/one-client.md)
- [Why some banks waited 5.5 s after a silent outage](decisions/reconnect-after-outage.md)
- [Why a large bank lost its outcomes after an outage](decisions/resends-after-outage.md)
- [Batching in the SDK](decisions/sdk-batching.md)
- [The SDK's cost per request](decisions/sdk-cost.md)
- [What banks wait for after a leader change or an outage](decisions/sdk-failover.md)
- [One retry timer and one window in the SDK](decisions/sdk-flow-control.md)
- [Requests are sized by the bank's link](decisions/slow-bank-links.md)

## Files and gateway

- [Banks' issues that stay open](decisions/bank-issues-without-a-fix.md)
- [The business day](decisions/business-day.md)
- [A closed contract for CSV files](decisions/csv-contract.md)
- [What the CSV reader may skip](decisions/csv-input.md)
- [HTTP/2 requests without a token, and `duplicate_peer` for every index](decisions/gateway-pacing.md)
- [Files, ISO 20022 and the HTTP gateway](decisions/gateway.md)
- [ISO 20022 elements as details, and an inbox that trusts only the ledger](decisions/iso-details-and-inbox.md)
- [ISO 20022: honour it or refuse it by name](decisions/iso20022-honour-or-refuse.md)
- [Whose id a payment has](decisions/iso20022-ids.md)
- [Integers of 2^53 or more in JSON](decisions/large-json-integers.md)
- [The gateway's budget for request bodies](decisions/request-body-budget.md)
- [Confirming a pacs.028](decisions/status-requests.md)
- [One resolver for every message that names a payment](decisions/payment-resolver.md)
- [A converted id under a new date](decisions/converted-ids.md)
- [When a gateway's write stops being valid](decisions/final-not-found.md)
- [A payment that cannot be encrypted](decisions/no-fallback-to-clear-text.md)

## Operations

- [File permissions](decisions/file-permissions.md)
- [Keys in an HSM](decisions/keys-in-an-hsm.md)
- [Operator commands and process tests](decisions/operator-commands.md)
- [What the operator's tools cannot know](decisions/operator-tool-limits.md)
- [The status page and the alerts around an outage](decisions/truthful-monitoring.md)

## Measurements

- [Timing the banks' features, and what it changed](decisions/bank-features.md)
- [Baseline](decisions/baseline.md)
- [The bulk rate](decisions/bulk-rate.md)
- [Latency near saturation](decisions/saturation.md)
- [The limits on separate machines](decisions/limits-on-separate-machines.md)
- [Credit, the relay budget and deferred certificates, measured together](decisions/first-measurement-of-version-4.md)
- [The outliers of the p99 without a fault](decisions/generator-lag.md)
- [Latency at 70,000 transfers/s](decisions/latency.md)
- [Measurements of format versions 1 to 3](decisions/measurements-of-formats-1-to-3.md)
- [Measurements of format version 4](decisions/measurements-of-format-4.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Measuring faults on real processes](decisions/measuring-faults.md)
- [Measuring other systems](decisions/peers.md)
- [First measurements of recovery](decisions/recovery-measurements.md)
- [Separate machines, more replicas and more banks](decisions/separate-machines.md)
- [Which calls make the p99 through restarts](decisions/slowest-calls.md)
- [Latency and CPU time without faults](decisions/steady-state-cost.md)

## Testing

- [Checking the promises on real processes](decisions/chaos-testing.md)
- [Failures of other systems](decisions/failures-of-other-systems.md)
- [Fuzzing the ordering stage](decisions/fuzzing-ordering.md)
- [Independent check of the promises](decisions/independent-check.md)
- [Load, bandwidth and processor time in the simulator](decisions/simulated-load.md)
- [The simulator](decisions/simulator.md)
- [The quick test tier](decisions/quick-tests.md)
- [The checks on eight cores](decisions/tests-on-eight-cores.md)
- [Power losses at the full load](decisions/power-loss-at-full-load.md)
- [The tests that changed with version 5, and their checks](decisions/changed-tests-of-version-5.md)

## Structure

- [Keeping each crate to its job](decisions/crate-duties.md)
- [The shared types of version 4](decisions/version-4-types.md)
- [The shared types of version 5](decisions/version-5-types.md)
