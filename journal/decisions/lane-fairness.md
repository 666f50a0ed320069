# Fair queuing in the lanes

A leader can ignore banks and order announced requests just before their deadline. The lanes then carry about
84,000 operations/s, so a follower's order among banks decides how long a small bank waits.

In the simulator, 200 banks each queued two requests of 4,096 operations, while another sent ten small requests a second.

| Option | The small bank's longest wait |
|---|---|
| Deficit round robin | 9.4 s: one large request of each other bank |
| Weighted fair queuing (kept) | 0.6 s |

Two options were rejected without being built. A separate window for large requests halves the throughput of uniform
traffic. Advancing virtual time by the current number of queues runs too fast as they empty, so the schedule uses the
highest number in the busy period.

The leader uses the same schedule, at one heap removal and insertion per request. That cost was not measured.
