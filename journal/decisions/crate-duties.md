# Keeping each crate to its job

## Problem

The architecture page said that the ledger knows nothing of consensus, but it stamped views on replies and evaluated routes. `protocol` held
the messages between two stages and a cache hint. The ordering stage wrote into the outbox of consensus and had to call three methods in order.
Fourteen places rebuilt the committee by hashing the genesis file, among them every receipt in the SDK.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The messages between ordering and state | A crate, `pipeline` | Either side as the owner: ordering would depend on the ledger, or state on consensus |
| Replies | The ledger returns payloads; `state` selects them and adds the view, for one more allocation per block | Passing an opaque view through the ledger, which only hides the dependency |
| The committee | Built where the genesis file is read, and passed in | A cache inside `Genesis`: its fields are public and set-up changes them, so the cache could be stale |
| The handshake | `Consensus::handle_message` returns a `HandshakeEvent` | Moving the handshake into the already large `Consensus` |

## Showing that nothing changed

The simulator's trace hash covers every packet and its time. For seeds 300 to 399 it is `b38597a601d65d27` before and after.

The first attempt let the stage append its handshake requests after the messages of consensus, on the guess that their order could not matter.
One seed of 1,000 then replaced an honest leader: two restarted followers announced requests that it never ordered. The new order had only exposed
a fault of the lanes, which was fixed separately. The refactoring went back to the exact order, so that it could be checked by its hash.

## A removed archive

The same review found that only expiry survived the removal of the archive's directory. With a simulated disk that removes it just before a chosen
call, the disk monitor and the index stage ended the replica, and the refill passed the same error on. Ignoring the error was not enough:
the refill then waited forever for a download that it had already consumed. One rule now covers every running job: a missing path inside the archive is not fatal, and
the next step creates the directory again. A link to a missing mount still stops the replica.
