# A feed lagged by tens of seconds after consecutive outages

**Found by** chaos runs, and left open in [the first attempt](../decisions/feed-after-outage.md). It was later confirmed at 48 s.

**How it showed.** Two total outages of 8 and 3 s at 30,000 transfers/s on a saturated host gave a feed p99 of 40 s, while small banks' calls had 15 s.

**Cause.** A feed reads the gap of an outage in rounds of pages, and took every slow round for a sign of a full link. But a query waits for the ledger, which is draining its backlog: in a log, that wait was most of each round.
The window then stayed at one page or shrank to 250 entries per round. Besides, the span of a request grew after every page with few entries, so for all but the largest banks it soon passed the replicas' limit on a page's cost,
and each page that ended early held back the following ones.

**Fix.** In the first round of a gap and after a slow round, the reader adds a query with an empty page. Only the time beyond its answer counts against the window, multiplied by the client's rounds in flight, because the probe also waits for their pages.
A probe that is answered after a page proves nothing. If the pages add under 175 ms, the window grows fourfold. Spans follow the density of entries, and pass a length at which a page ended early only after 32 pages have fitted.

**Cost.** Real runs have not shown the gain: a simultaneous pair at 20,000 transfers/s had short gaps, and a feed p99 of 11.5 s before and 14.6 s after (calls: 10.2 and 9.8 s), without the first round's probe. In the model the probe cuts 74 s to under 8 s.
One more query per gap and per slow round. A gap still takes some ten rounds, so a feed lags by a multiple of the ledger's latency for as long as that is overloaded.

**Tests.** `read_the_gap_of_an_outage_in_few_rounds_while_the_ledger_is_slow` and `keep_rounds_short_on_a_slow_link_while_the_ledger_is_slow`, which drive the window and the spans under a model of the ledger.

**What remains.** A round has at most eight pages of 4,000 entries. At a ledger latency of 2.5 s that is under 13,000 entries a second, while a bank with a third of the peak load gets 23,000, so its lag grows until the ledger recovers.
`read_a_gap_faster_than_the_peak_load_appends_while_the_ledger_is_slow` is expected to fail under the same model. Larger rounds were not tried: they add reads to a ledger that is already overloaded.

## Larger rounds

A feed's gap now has a probe in every round, and eight pages per half second that the probe has waited, up to 40. So a slow ledger gets no more reads per second than a fast one. The window grows up to 16-fold if its pages take almost no time.
The test passes; its model now starts with the feed's own window, whose first round has a probe. No real run has measured the gain. At a ledger latency above about 5 s, 40 pages are again fewer than a third of the peak load.
