# A command aborted after printing its result

In a check with five replacements of replicas, one `transfer` printed `ok` and then ended with SIGABRT. A script would take that for a failure.

The SDK asks for epoch proofs on a detached thread, which starts further threads for TLS. `exit` runs the destructors of AWS-LC, and those free its global random generator.
A thread that first needs random numbers afterwards aborts the process.

1,400 ordinary runs and 48 with a slow exit did not reproduce it. With a slow exit and each new thread delayed by 200 ms, 8 of 8 did.

The first fix ended the commands with `_exit`, which left programs that embed the SDK exposed. Joining the thread is not enough either: a program may exit without dropping its client,
and any handshake thread can be the one that first needs random numbers.

Taking the random numbers from the operating system failed. AWS-LC accepts a seed for X25519, but rustls prefers the hybrid X25519MLKEM768, whose keys come from AWS-LC's own generator.
The test showed that by aborting. Dropping that group would have weakened every link.

Now an `atexit` handler, which runs before any destructor, waits for the key exchanges in progress and makes later ones fail. `_exit` is gone. The test
starts handshakes while a destructor that runs after AWS-LC's is waiting, which needs no delays. Separately, dropping the last client cancels the queries of the epochs thread and joins it,
so that nothing uses the bank's key afterwards.
