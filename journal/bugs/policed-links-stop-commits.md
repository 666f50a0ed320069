# A burst stops commits on links that drop instead of queueing (open)

**Found by** an independent model testing release 0.4.

**How it showed.** A policer limits each replica's input to 30 Mbit/s. 1,500 banks submit 1,000 transfers each, and nothing commits for 20 s. With a queue of 50 ms, the gap is 0.4 s.

**Cause.** The peers' queueing delay is the only signal of a full link, and a policer adds none. So the replica grants a multiple of what arrives, and the banks' flows cause loss on the consensus connections.
It never starts limiting, so it also pauses no bank that floods such a link.

**Open.** No fix was tried. The rate needs a second signal. Granted bytes that do not arrive are one, but a bank that hoards credit can fake it. Loss on most peers' connections cannot be faked.
The simulator's ports queue without bound, so it needs a policer first.

**Test.** `grant_only_what_a_policed_link_delivers`, expected to fail. It gives the scheduler the signals of such a link, and measures the grants that are still undelivered after 2 s.
