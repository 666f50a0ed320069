# Retiring a stolen key made its revocation fail

**Found by** an independent model testing release 0.4.

**How it showed.** After `retire-key`, the operators' `revoke-key` was `unknown_key`, and the thief's scheduled transfer settled.

**Cause.** Only a valid key could be revoked. The row of a retired key was also reused by a later key.

**Fix.** Under rules 5 any known key of a member can be revoked, also twice, and a retired key keeps its row, up to 1,024 per bank. `retire-key` still makes nothing expire: a routine rotation would otherwise drop the bank's scheduled payments, and a key without the role `pay` could cancel them. The bank has `queue cancel` for that.

**Test.** `settle_nothing_of_a_key_that_was_retired_before_its_revocation`, which fails without the switch. `end_stolen_keys_within_the_block` expected `unknown_key` for a second revocation; it now expects that for a key that was never added.
