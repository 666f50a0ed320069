# `can-stop` said yes to the last holder of details that three replicas were refilling

Found by an independent model testing release 0.4.

**How it showed.** Four disks were emptied in turn, each after `can-stop`, and the oldest details were lost.

**Cause.** A replica reported as missing only the segment that it was fetching, and an unreachable one counted as lacking nothing.

**Fix.** From the load on, the details of fetched records and of unverified segments without a details file are reported as missing, and are checked first. A replica without a status may have and may lack anything.

**Cost.** A segment without any details, between two that have some, is also reported as missing after a start, until its records are read. That raises no alarm.

**Tests.** `report_all_absent_details_as_missing_from_the_load_on`, `assume_that_a_replica_without_a_status_lacks_details_and_has_them`.
