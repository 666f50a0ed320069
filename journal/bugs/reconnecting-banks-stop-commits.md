# Banks that reconnected during a burst stopped commits

**Found by** an independent model testing release 0.4.

**How it showed.** The network of 800 banks dropped all packets for 4 s during a burst on links of 30 Mbit/s. Afterwards nothing committed for 10 to 20 s.

**Cause.** Resends needed no credit, and the grants of the whole outage were used at once.

**Fix.** A resend waits for a grant, and a delayed grant is asked for again. [The measurements](../decisions/enforced-credit.md#reconnection).

**Tests.** `resend_a_backlog_after_a_reconnection_only_with_a_grant`, `ask_once_more_if_an_outage_has_delayed_the_grants`.
