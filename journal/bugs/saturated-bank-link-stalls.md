# A bank on a saturated link got no answer for tens of seconds

**Found by** the simulator's case `full-bank-links`.

**Showed as.** The link of a bank that sent 17,500 transfers/s fell to 2 Mbit/s. Its answers stopped after 10 s, and did not resume within the 20 s of the test.

**Cause.** The window follows the last 2.5 s, so a whole window entered the seven sockets before it closed. At the new rate that took several timeouts to send.
Each request arrived after its call had timed out, and each new one waited behind them.

**Fix.** When a batch times out while f+1 sockets still hold most of the bytes in flight, the session gives up its requests, and the driver resets those connections.
A reset is the only way to take bytes out of a socket. The window then restarts from one request.

**Rejected, by reasoning.** Closing the window sooner: for the first half second the fall looks like slow disks, and half a second of this load already takes 14 s to send.

| Longest time without an answer, one run each | Before | After |
|---|---|---|
| Simulator, 2 Mbit/s | 11 s, until the test ended | 3.4 s |
| Simulator, 5 and 1.5 Mbit/s | Not run | 1.2 and 5.0 s |
| A gateway behind a proxy of 2 Mbit/s, on a loaded machine | 34.3 s | 3.4 s |

**Cost.** The calls in flight end before their timeout, with an unknown outcome. A full request takes 1.8 s to reach seven replicas at 1.5 Mbit/s, so a slower link still exceeds 5 s.

**Test.** `answer_a_bank_every_5_s_while_its_link_is_saturated`.
