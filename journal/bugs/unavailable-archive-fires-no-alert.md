# No alert fired for a hung, unmounted or slow archive

**Found by** an independent model tester of the operator's tools.

**How it showed.** The replica raised `archive_incomplete` and its state directory grew, but 45 minutes of its metrics fired no rule.

**Cause.** The general rule excludes that alarm, and the archive's rule reads only the count of missing segments, which is then absent or zero.

**Fix.** `HeronfieldArchiveUnavailable` fires after five minutes of the alarm without a gap.

**Test.** The scenarios `archive hangs`, `archive is slow` and `archive hangs briefly` of `check_alert_rules.py`.
