# A key with the role `answer` could take the id of a payment

**Found by.** An independent model testing release 0.4.

**How it showed.** Its `Tombstone` made every return `too_old`, and its `Marker` under a UETR made that payment `RJCT AM05`.

**Cause.** All writes of a bank share one space of ids, and roles restricted only commands.

**Fix.** Under rules 5 a key without `pay` needs a UUIDv7, or the id that derives from its own notice (`Roles::permits_id`); the gateway applies that to tokens. Under any rules a return passes a tombstone. **Cost:** a program that administers accounts without `pay` must use UUIDv7 ids. [Decision](../decisions/payment-links.md).

**Test.** `key_roles.rs`: `keep_a_key_without_pay_from_taking_the_id_of_a_payment`; `enforce_log_and_reload_named_tokens`.
