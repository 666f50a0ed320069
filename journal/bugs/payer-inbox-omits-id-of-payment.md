# The payer's inbox did not say which payment had ended

**Found by** an independent model testing release 0.4: the pacs.002 of two payments with UUIDv7 UETRs had equal identifiers.

**Cause.** The schema allows only a UUIDv4, so the UETR was dropped. Only the credited bank's messages checked that the remaining identifiers derive the payment's id.

**Fix.** Both banks' messages check it, also after an identifier of over 35 characters is dropped, and otherwise carry the id. The stated values are in the supplement.
An indirect participant's payment under an agent id keeps its `TxId` for the payer, because `OrgnlTxRef/DbtrAgt` selects it.

**Test.** `name_the_payment_to_its_payer_with_any_identifiers`.
