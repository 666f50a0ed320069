# One large demand let a flood stop commits

**Found by** an independent review of 6a3e11e8, by reading.

**How it showed.** On real processes at 20 Mbit/s, one bank flooded from 14 sessions, each after one demand with the highest `max_bytes`. Commits stopped for 10.2 s, and the view changed 23 times. Without the demands the gap was 92 ms.

**Cause.** A replica refuses most requests of a bank with debts unless a demand has announced them, and the demand alone stated how many bytes that were.

**Fix.** Each new debt voids the bank's demands and grants for the admission. For a second after a debt, a new demand covers only what this replica grants. The gap was then 175 ms, without a view change, in one run.

**What failed.** The second rule alone left a gap of 9.0 s: each session still got one grant, which admitted a request of any size, and its demand counted again after a second without a debt.

**Cost.** A replica that cannot keep up with an honest bank refuses the requests that it has not granted, and fetches them from its peers, as it already did while the bank was paused.

**Tests.** `admit_few_requests_of_a_bank_with_a_debt_until_its_demand_is_granted`, `end_the_demands_and_grants_of_a_bank_with_its_next_debt`, and for an honest bank `admit_the_demanded_requests_of_a_bank_a_second_after_its_debt`.
The first replaces the second half of `pause_every_session_of_a_bank_whose_reads_together_exceed_its_credit`, which had required the bypass.
