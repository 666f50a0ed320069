# Dialling a name with several addresses

A dial tried one address and rotated the list for the next dial. Long-lived links therefore recovered, but a query has
one dial and a new dialer, so it failed every time on a name whose first address had no listener.

| Option | Verdict |
|---|---|
| Retry in each query | Every caller needs it, and a stopped replica takes the whole timeout to report |
| All addresses in turn | An address whose packets are dropped costs 1 s each |
| Race whole handshakes | Two can complete at one listener, which then closes the older, possibly the winner |
| Race TCP connects 200 ms apart, one handshake at a time | Chosen. A failed handshake continues with the other addresses |

Only the last was built. A status query takes four round trips: TCP, TLS, the hello and the question. At 200 ms that
exceeded the page's timeout of 700 ms. Passing `--rtt-ms` to queries would have shown only the last round trip, because
handshakes are not delayed, so a query also dials three round trips late. The timeout is now 7 s, and the page queries each
replica separately, so that a slow one delays no other row.

The first test used `nss_wrapper` for its host name. With seven concurrent look-ups, 16 of 300 runs crashed under it. The second
mounted its own `/etc/hosts` in a user namespace, which containers and some distributions forbid. It now preloads a `getaddrinfo`.
