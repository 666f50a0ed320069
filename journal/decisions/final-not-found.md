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

## A reset HTTP/2 stream

**Wrong guess.** This was recorded as a race between reading a request and running it. A paused gateway [paid every cancelled request](../bugs/cancelled-http2-requests-paid-after-pause.md).

| Option | Result |
|---|---|
| Yield once, so that the server sees the reset | Not built alone. The reset may still be in the socket: a new connection is read 128 bytes at a time |
| Wait until the socket is empty | Not built. That of a busy connection may never be |
| Detect a pause of the process by a timer | Not built. It guesses how long the backlog takes |
| **Wait until the bytes that had arrived are parsed, then yield** | 0 of 2,000 are paid. TLS and HTTP/2 read only when they have no complete record or frame left, so the next read proves it |

HTTP/2 stops reading while it cannot answer a ping, so the wait ends after 10 s with a 504. Otherwise a suspended caller would keep the gateway from exiting.

## A cancellation that has not arrived

**Wrong guess.** Both fixes assumed that a cancellation reaches the kernel of a paused gateway. [Behind a full TCP window](../bugs/full-tcp-window-hides-cancellation.md) it does not.

| Option | Result |
|---|---|
| A PING round trip before each write | Not built. It also covers a partition, but only in HTTP/2. It adds a round trip to each write, and the HTTP server exposes no pings |
| Date a write by when its socket was last empty | Not built. The socket is also empty between two flights of the backlog |
| Refuse writes for some time after a pause | Not built. It guesses how long the backlog takes |
| A 404 that cancels the id in the ledger | Not built. The resend after an outage would be rejected |
| **Stop the time of each connection that has seen a pause, and close it** | The reproduction pays 0 of 20 |

A heartbeat gives each connection its time, also one that waits in the listen queue. A gap of over 5 s stops that time for good, so no write on such a connection is valid 30 s after the pause began, whether or not a cancellation is seen.
A resend uses a new connection and gets the present time. A shorter gap only delays the time by as much for 30 s, so that a loaded machine keeps its connections.
The cost: a caller that has waited through a pause of 30 s gets a 504 and must resend, as must one whose batch still runs 30 s after a pause of over 5 s began.
The checks for a cancellation stay, because they stop a running batch and the writes of a short pause.

## What no gateway can do

It cannot see an attempt end behind a proxy or a network that holds the request back, or after a caller's machine has vanished during a long batch. The held request has the same bytes as a retry after the 404,
and that retry must be executed. Only a deadline from the caller tells them apart. `created_at` is none, because a retry repeats it. Sending the write again is safe in every case.

So three properties exclude each other: a look-up has no effect, a write that follows a 404 is executed, and a caller's attempts are equal. One has to go.

| Option | Result |
|---|---|
| The write expires 30 s after its `created_at` or the time of its UUIDv7 | Not built. It refuses every retry after an outage of 30 s |
| The 404 only once the ledger's horizon has passed `created_at` | Not built. That takes an hour or more, never happens in a quiet ledger, and the look-up is then `too_old` |
| Redirect a write with an old `created_at`, which only a waiting caller follows | Not built. `curl` and Python's `urllib`, which the manual shows, do not follow |
| A deadline or a `Date` in each attempt | Not built. It depends on the caller's clock, and still needs the wait |
| **A look-up with an effect, as an operation of its own** | `POST /v1/transfers/{id}/resolve` sends `CancelId` and then the look-up. It needs no clock and no wait |

The 404 now says in its `detail` that a delayed attempt may still be applied, and names that operation. A caller that does not use it is as exposed as before, so the expected failure stays.
The test is `pay_no_request_that_a_proxy_delivers_after_its_id_was_resolved`.

**Pauses under 200 ms** are not summed, and by reading many of them can delay a request like a proxy. No threshold closes that: a process that runs for 1 ms in each 100 is on time for every heartbeat, and still reads a backlog a hundred times slower.

