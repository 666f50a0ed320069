# Two untested fixes of the gateway and of `duplicate_peer`

The commits "Pace the reads of connections that have shown no token" and "Announce the process id to peers with a lower index" are in the history.
Neither was built or tested, so their merge keeps none of their changes.

- HTTP/2 bursts without a token take about 6 MB per connection. The gateway would get its own accept loop, and pace reads until a token is shown.
- Only peers with a higher index notice a second process with a replica's keys. Each replica would announce its process id to lower indexes every 5 s.
