# A delayed change of the receiving mode undid a later one

**Found by.** An independent model testing release 0.4.

**How it showed.** A request that had got 504 executed after its retry and after the next change.

**Cause.** Each call had a new id, and its request stayed valid for 30 s, 20 s beyond the call.

**Fix.** A setting, also a new encryption key, reads the ledger's time and expires with its call. A caller that may stop waiting earlier passes a UUIDv7 as `id`. A conditional write would need a version in the tables, and so no help under rules 4. **Cost:** one query per setting.

**Test.** `client.rs`: `let_no_setting_outlive_its_call_although_the_bank_clock_is_ahead`.
