# A packaged gateway never published an encryption key

Found by an independent model testing release 0.4. After an upgrade, payments with details to its bank were refused.

**Cause.** It could not save the key under its unit; see [the retired epoch](packaged-gateway-returns-to-retired-epoch.md).

**Fix.** The same. The keyring reads both directories, and writes to the one that it can.

**Test.** The same test rotates a key with a read-only directory, and `.ci/unit-checks` removes the key's file.
