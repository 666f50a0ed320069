# A command aborted after printing its result

In a check with five replacements of replicas, one `transfer` printed `ok` and then ended with SIGABRT. A script would take that for a failure.

The SDK asks for epoch proofs on a detached thread, which starts further threads for TLS. `exit` runs the destructors of AWS-LC, and those free its global random generator.
A thread that first needs random numbers afterwards aborts the process.

1,400 ordinary runs and 48 with a slow exit did not reproduce it. With a slow exit and each new thread delayed by 200 ms, 8 of 8 did.

The commands now end with `_exit`. Programs that embed the SDK remain exposed. Joining the thread would fix that, but its queries take up to 3 s each while a replica is silent, and cannot be cancelled yet.
