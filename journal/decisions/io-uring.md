# epoll against io_uring

## Problem

A leader receives about 22,000 small requests a second on 1,800 TLS connections, and after each block a
replier sends one small record on each of dozens of them. With epoll that is one system call per message.
io_uring can submit a block's replies in one call, and can receive without any. `decisions/transport.md` rejected it
from a profile alone, in which system-call entry was under 1%.

## Options

The commit "Add a benchmark of io_uring against epoll on the bank connections' traffic" has all three. One
server thread serves 1,800 connections with our TLS configuration: Poisson arrivals of 320-byte requests,
and 72-byte replies to all waiting requests every 1.7 ms. The clients poll without sleeping, so a send wakes no
thread. One 8-core AMD EPYC virtual machine, loopback, three alternating runs of 2 s each.

| Method | 10,000/s: CPU µs per request | Of which the reply | 60,000/s, saturated: CPU µs | Of which the reply |
|---|---|---|---|---|
| epoll, `recv` and `send` | 28.5 to 33.8 | 16.9 to 21.6 | 14.9 to 16.5 | 10.2 to 11.0 |
| epoll, a block's sends in one `io_uring_enter` with registered files | 28.9 to 31.2 | 17.4 to 19.3 | 15.4 to 16.1 | 10.9 to 11.1 |
| Also multishot receives into a buffer ring, with deferred task work | 36.5 to 39.7 | 17.3 to 19.9 | 15.7 to 16.1 | 10.3 to 11.0 |

The median latency at 10,000/s was 1.3 to 1.6 ms with all three.

## Choice

epoll stays, and a later commit removed the benchmark and its dependency.

**Wrong guess: one call for a block's replies must be cheaper.** A reply costs 10 to 20 µs whether or not it has
its own system call. What remains is the encryption and the TCP stack, which on loopback includes the
receiver's, on connections whose state has left the cache. The full ring is a quarter more expensive at the lower rate,
where nearly every request has its own wake-up; I did not profile why.

Not measured: a physical network card, where a send does less work and the system call's share is larger;
and `SQPOLL`, which moves the same work to a kernel thread that occupies a core.
