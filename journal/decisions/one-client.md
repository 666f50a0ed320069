# One client for expired ids

## Problem

`interchange::IndexedClient` wrapped `Client`, disabled its id check and ran its own retries on Tokio. For the same expired id it
returned the first outcome, and `Client` returned `too_old`. The crate also held all parsers, so `console` compiled half an SDK.

## Options

| Option | Result |
|---|---|
| Every call through the ordered state machine | Not built. `submit_operations` promises one request, and the state machine splits requests and inserts a `RequireIndex` per run, which would shift a caller's `dependent_count` |
| Ordered calls through the guard of single submissions | Not built. The guard resends in the background, so an abandoned request could be sent again after its call had ended |
| Both keep their requests, and share `wait_for_update` and `answer_expired_ids` | Chosen. Single calls take the guard, so the state machine lost its second timeout mode |

`execute_batch` still repeats `throttled` operations around the guard, which repeats after `index_behind`. The guard goes when the
replicas remember ids. The cost of the guard for the gateway's single writes was not measured.

## Wrong guesses

- The guard sent a known id's write under its first date, which seemed enough. `execute_only_new_ids_after_a_reset_on_network_without_archive`
  failed once the commands used it: a write that a reset had dropped executed under that date, and was reported as a repeat.
  A look-up now replaces each redated or unconfirmed write.
- The first version answered from the index only if the request had room for a requirement. A submission of 4,096 operations stayed `too_old`.
