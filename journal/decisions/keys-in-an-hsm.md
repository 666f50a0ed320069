# Keys in an HSM

## Problem

Keys were plain files, which no bank's security review accepts. An HSM signs 100 to a few thousand times a second, takes milliseconds, and can fail or hang. The SDK signed inside its state machine, on its network thread, and could not fail.

## Options

| Option | Verdict |
|---|---|
| A `read` key in a file for TLS and queries, and a second key in the HSM for requests | Not built. Followers could not use MACs, since the connection would prove another key. Each bank would manage two keys, and operators have no `read` key |
| Call the HSM on the network thread | Rejected. A hung HSM would stop every timeout, and at 100 signatures a second the thread would read replies only between two of them |
| Asynchronous signing inside the session | Rejected. Every retry path would gain a state |
| **One key. The session signs with a local key, and the driver replaces that signature** | Chosen. Digests and MACs do not cover the signature, so the session only learns when the signer is free |
| A PKCS#11 URI in `bank.toml` | Not built. A key file that names the key works in every command that takes one, with no second option |

MAC keys and the first encryption key derived from the secret. With an HSM they derive from its signature of a fixed message, which is never published. That signature also tests the configuration at once.
A token with randomized Ed25519 signatures would give each process another first encryption key. The SDK therefore signs that message twice, and if the results differ, keeps the first process's seed in a private data object of the token. Refusing such tokens would have stopped banks that use one. A token that refuses the object still gives each process its own key, which is saved in a file.

Each signature is verified before use. A follower that checks only the MAC would otherwise accept a request that the leader refuses.

## Measured

SoftHSM, limited to 100 signatures a second by the key file, one bank at 5,080 transfers/s without delay, on a busy machine: 52.6 transfers per request, p50 13 ms, p99 27 ms.

## What went wrong

The first test of a failing device failed in 9 of 24 runs. A handshake that the device had failed made the SDK ask for epoch proofs, and the mock replicas panicked on that question.

The module was at first initialized once per process. After SoftHSM had lost its token directory for 10 s, a gateway never signed again: each login found no token. A login after a failure now finalizes
the module first, at most once a second. At first it did not while another key of the process had a session, so such a process needed a restart. Now a key whose new session has failed too closes the idle sessions of the others, which log in again.
A module that the host program has initialized is never finalized, because that would end the program's own sessions.
