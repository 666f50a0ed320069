# A leader that orders only forwards

## Problem

The [independent check](independent-check.md) set a leader's clock back an hour. It refused every request, but ordered the
followers' forwards promptly, so no rule suspected it. Forwards carried about half of 70,000/s, and banks stalled for 7.1 s.
A firewall between the leader and the banks, or a lying leader, has the same effect without the 10 s limit of the clock rule.

## Options

| Option | Verdict |
|---|---|
| Admit requests by the later of the clock and block time | Built. It removes the cause for an honest leader only |
| Forward one request per bank and turn while the limits bind | Built. A turn of 16 KiB held 80 small requests, so a round of 1,800 banks took seconds |
| Suspect a leader that leaves 16 banks backlogged for 1 s while every block has spare room | Built |
| The same with one bank | No: a follower cannot tell who dropped a request, so one bank could end every view |
| Larger limits on forwards | Not built: faulty followers could then fill an overloaded leader's blocks |

The three changes were measured only together, with the lie `ignore_banks`, 1,800 banks and 20 ms round trips, one run each.
At 70,000/s the leader was replaced and the slowest call took 1.8 s. At 25,000/s it stayed, and the slowest took 1.3 s. Four
times the sustainable load changed no view in any profile.

## What it costs, and what is left

Sixteen colluding banks can now end a view per second. The rule also replaced healthy leaders when 1,650 banks shared one saturated link.
It does not help one large bank that a leader ignores. That probably needs forwards whose capacity follows the leader's spare room.
