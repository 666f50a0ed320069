# Chaos runs missed a collapse of throughput, and drew no floods, delays or resets

**Found by** an independent model review of the tests.

| Gap | Fix | Test |
|---|---|---|
| A collapse from 70,000/s to 2,000/s passed, because only stalls were checked | Outside outages, the answers of any period of 10 s or more must be 90% of the transfers sent up to 5 s before its end. Only random schedules require it, since a given one may overload on purpose | `detect_throughput_collapse_without_a_stall` |
| `too_old` was accepted as the answer to any resend or look-up | It is no throughput, and it is wrong while no record can have expired | `count_no_too_old_as_throughput`, `detect_too_old_while_every_record_is_retained` |
| No long or uneven round trips, and slow syncs on at most f replicas | Episodes draw both for all replicas. Within the assumptions of P5 they no longer count as an outage | `count_only_delays_beyond_the_assumptions_as_faults` |
| No view reset | `reset_view` runs the operators' commands | `draw_valid_and_repeatable_schedules` |
| No `flood` | Replica 0 floods at most once, alone, and then counts among the f | `draw_one_flood_and_then_one_fault_fewer` |

**What failed.** At first the same f replicas flooded at any time, and 3 of 7 runs ended with a flooder fenced for good. Peers log its votes for the
last view and show them in every handshake. In one run an equivocating replica had signed those votes too.

**Limit.** A rate above 45% passes for 10 s, because P5 allows a stall of 5 s.
