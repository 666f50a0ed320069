# Key roles

## Problem

Every key of a bank could do everything, so a reporting server held a key that could empty the bank's accounts.

## Decision

The ledger enforces roles and an amount limit for each key, because a check in the gateway does not bind a stolen key. Existing keys have all roles.

| Choice | Why |
|---|---|
| `missing_role` and `limit_exceeded` are not recorded, and charge no read budget | A weak key could otherwise use up an id that a strong key is about to send |
| They are not `unauthorized` | That result makes a client suspect its key or account, not its permissions |
| A limit has a currency, and the key pays only in it | Minor units of different currencies cannot be compared |
| A key adds and retires only keys that it covers, and an unrestricted key must remain | It could otherwise add a stronger key, or lock the bank out |
| A restriction that a view reset carries over names its signer | A `read` key could otherwise retire a key through a dropped block |

A daily total for each key was rejected: it needs a table update in every plain transfer. A limit therefore bounds one mistake, and not the loss from a stolen `pay` key.
