# An advice was paid if its header was not named `AppHdr`

**Found by** an independent model tester of the file formats.

**Symptom.** `BizSvc` `swift.cbprplus.adv.02` under `BusinessApplicationHeaderV02` was ignored.

**Cause.** The header was found by its name, and its children elsewhere were skipped as the envelope's own.

**Fix.** Each interpreted child of the header applies wherever it stands in the envelope, with the scope of a header.

**Rejected.** Refusing the whole document would hide the outcome of a payment that an earlier release settled. Reading every
head.001 element as a header would swallow an envelope that has that default namespace.

**Test.** `apply_a_header_under_any_name`.
