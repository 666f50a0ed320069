# When a gateway's write stops being valid

**Problem.** The 404 of a look-up is final 30 s after the caller's last attempt. Two reproductions paid after it: a gateway that signed again for a caller who had left,
and a paused one that read its backlog (7 to 80 of 300 requests).

| Option | Result |
|---|---|
| Withdraw a submission when its future is dropped | Not built. It misses a disconnection that goes unnoticed, and a first signature that is already late. A request also holds the submissions of other callers |
| A deadline from the caller | Not built. It is exact, but protects only callers who send it |
| A look-up that cancels the id | Not built. A read would end a write that its caller is about to send |
| Bound the validity in the whole SDK | Not built. A timeout above 30 s would need a second layer of retries, and an SDK's caller knows its timeout |
| **Bound it in the gateway, from a time at which the caller was connected** | Both reproductions pass: 0 of 300 are paid |

The deadline is rounded down to a second, because only submissions with equal deadlines share a request. The handler reads the clock before it asks the kernel about the
connection, so a pause between any two steps only shortens the validity.

**Wrong guess.** The HTTP server seemed to see a closed connection before it polls the handler. On new HTTP/1.1 connections it races.

**Left.** The gateway cannot see an attempt end while its connection stays open: behind a proxy that holds a request back, after a caller's machine has vanished during a long
batch, or if it pauses between reading an HTTP/2 request and running it, and only that stream is reset. Sending the write again is safe in every case.
