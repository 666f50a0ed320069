# A restarted replica needed a link twice as fast as the load

**Found by** an independent model tester of the cluster under faults.

**How it showed.** A replica with a downlink of 34 Mbit/s, of which the load took 19.5, restarted after 10 s. After 100 s it was still transferring state, 100 s behind and without an alarm. All its peers held the blocks.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| It skipped to the stable checkpoint when its tip stood still for 1 s, although the answers were queued on its link | While more than f ready peers report holding the next block, one of them is honest, and it waits up to 30 s. The f faulty peers can neither reach that count nor prevent it |
| It dropped the banks' broadcasts (9 Mbit/s here) and fetched the same bodies later | It keeps up to `tail_bytes` of them, apart from the requests that it may propose |
| The leader sent it all new bodies from the start, so the backlog got only the spare bandwidth, and the peers could evict it first | It asks for new bodies only when its tip is within 3 s and four round trips of the stable checkpoint |
| It fetched blocks during each repeated transfer and then lost them, so they crossed the link again as records | After a transfer of over 5 s, the next ones have the link alone for as long as each is shorter than the one before |
| The alarm counted only transfers | `catch_up_stalled` is also raised when the lag has not shrunk in 20 s |

**Result.** The same case is ready after 42 s without a skip (one run). With all fixes but the kept broadcasts, it still lost ground, and raised the alarm.

**Rejected.** Postponing the skip whenever a body arrives: a faulty peer could send one request per second.

**Cost.** If more than f peers report a block and none serves it, the skip comes after 30 s instead of 1 s. A replica that is not ready uses up to `tail_bytes` more memory.

**What remains.** Below 20 Mbit/s a fetch times out while its answer is queued, and the duplicates can take all spare bandwidth: `catch_up_under_a_load_of_4_mbit_over_a_link_of_7_mbit` is expected to fail.
In the last seconds, the leader sends a joining replica every body, so broadcasts still cross the link twice then.

**Tests.** `crates/testkit/tests/ordering/slow_link_catch_up.rs`.
