# Different changes had the same feed event

**How it showed.** A suspension and a reinstatement were each a bare `bank_changed`, in feeds and in verified receipts.

**Cause.** The records were complete, but their JSON form kept only a category. The same held for admission, quotas, the four changes of keys,
directory entries and currencies; for blocking, unblocking and a credit limit (`account_changed`); for a posting, a voiding and a group
(`write_applied`); and for the receipt of any rejection.

**Fix.** Every write but an applied plain transfer has `action` and `subject`, from a match without a default arm. The types are unchanged, so
existing consumers work. Stored receipts gain the fields when they are verified.

**Test.** `name_the_action_and_subject_of_each_change_in_the_feed`.
