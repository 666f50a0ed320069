# A bank could not read a payment that its `pay` key had sent

**Found by** an independent model testing release 0.4.

**How it showed.** The key's machine had no encryption key file. The bank's gateway then reported `details_error` for the payment.

**Cause.** The sender's copy was masked with a secret. Without the listed one the SDK derived one from the local signing key. A machine that had missed a rotation thus used the first key, even if that was stolen.

**Fix.** Without the secret, the copy is encrypted to the bank's listed public key. See [the decision](../decisions/no-fallback-to-clear-text.md).

**Cost.** The payer's own 0.4 programs cannot read such a copy, as before.

**Test.** `encrypt_the_copy_of_the_payer_to_its_listed_key`, which also shows that the first key opens nothing.
