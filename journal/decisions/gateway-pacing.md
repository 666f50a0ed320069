# HTTP/2 requests without a token, and `duplicate_peer` for every index

## HTTP/2

A burst of requests without a token took about 6 MB per connection, because `h2` reads until the socket is empty and allocates for every request before a handler sees one.
A limit in the handler therefore comes too late, and a low `max_concurrent_streams` would also limit the bank's own connections.

The gateway has its own accept loop. Until a connection has shown the token, it is read 128 bytes at a time, each only after the requests so far were dispatched and charged to a shared budget.
`bound_the_memory_of_simultaneous_http2_requests_without_a_token` failed before and passes.

## `duplicate_peer`

A replica dials only higher indexes, so nobody noticed a second process with the keys of the highest index. Each replica now opens a status connection to every lower index each 5 s, whose hello has its process id.
