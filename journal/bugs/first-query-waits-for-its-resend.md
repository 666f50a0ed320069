# A first query was answered only after 2 s

**Shows as.** With three of four connections delayed by 300 ms, `feed` started 2 s late.

**Cause.** The one connected replica had the query ordered. The others executed it without a connection to reply on, and a replica replies only once.

**Fix.** If a query was signed with fewer than 2f+1 connections, has a reply but no quorum, and another replica has connected since, it is signed again 100 ms later.
Holding it until 2f+1 are connected would make it depend on replicas that it does not need. Signing it again at each connection would repeat nearly every first query.

**Test.** `report_a_query_that_has_executed_before_a_quorum_was_connected`, of the reply table alone.
