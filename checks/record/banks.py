"""The banks, delegates and opening accounts of the test network."""

from network import DELEGATE_ROLES

BANK_COUNT = 4
PROBE_BANK_ID, PROBE_ACCOUNT_ID = 5, 5000
SUPERVISOR_ID, CONTROLLER_ID, FUNDER_ID = DELEGATE_ROLES
BANK_WEIGHTS = [8, 4, 2, 1]
# Account B * 1000 + K belongs to bank B. K < 20 is in EUR, K < 24 in JPY, and K >= 100 is opened by the load.
OPENING_ACCOUNTS = [
    (bank_id * 1000 + offset, bank_id, "EUR" if offset < 20 else "JPY", 20000, 5000 * (offset % 3 == 0))
    for bank_id in range(1, BANK_COUNT + 1)
    for offset in range(24)
] + [(PROBE_ACCOUNT_ID, PROBE_BANK_ID, "EUR", 0, 0)]
