# Two untested fixes of the gateway and of `duplicate_peer`

The commit "Pace unauthenticated gateway connections, and announce process ids" has both. It was never built or tested, so the following commit removes it.

- HTTP/2 bursts without a token take about 6 MB per connection. The gateway would get its own accept loop, and pace reads until a token is shown.
- Only peers with a higher index notice a second process with a replica's keys. Each replica would announce its process id to lower indexes every 5 s.
