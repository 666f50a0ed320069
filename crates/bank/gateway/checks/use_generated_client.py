"""Calls $URL and $OPERATOR_URL through a client generated from the OpenAPI document."""

import json
import os
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from uuid import uuid4

from gateway_client import AuthenticatedClient, models
from gateway_client.api.accounts import get_account, list_accounts
from gateway_client.api.feed import read_feed_page
from gateway_client.api.governance import submit_proposal
from gateway_client.api.transfers import (
    create_transfer,
    create_transfer_batch,
    get_transfer,
)

client = AuthenticatedClient(os.environ["URL"], os.environ["TOKEN"])


def build_transfer(amount: str) -> models.TransferRequest:
    return models.TransferRequest(
        id=uuid4(),
        created_at=datetime.now(UTC),
        debit_account="1",
        credit_account="2",
        amount=amount,
        currency="EUR",
    )


def read_balance() -> Decimal:
    account = get_account.sync("1", client=client)
    assert isinstance(account, models.Account), account
    return Decimal(account.balance)


accounts = list_accounts.sync(client=client)
assert isinstance(accounts, models.AccountList), accounts
assert accounts.accounts[0].account_id == "1", accounts

start = read_feed_page.sync(client=client)
assert isinstance(start, models.FeedPage), start
opening_balance = read_balance()
transfer = build_transfer("1.25")
result = create_transfer.sync(client=client, body=transfer)
assert isinstance(result, models.WriteResult), result
assert result.status == models.WriteStatus.APPLIED, result

page = read_feed_page.sync(client=client, cursor=start.next_cursor, wait=5)
assert isinstance(page, models.FeedPage) and page.events[0].id == transfer.id, page

record = get_transfer.sync(transfer.id, client=client)
assert isinstance(record, models.RecordedWrite) and record.write == result, record

problem = create_transfer.sync(client=client, body=build_transfer("9000000000000"))
assert isinstance(problem, models.Problem), problem
assert problem.code == "insufficient_funds", problem

batch = models.BatchRequest([transfer, build_transfer("2")])
batch_result = create_transfer_batch.sync(client=client, body=batch)
assert isinstance(batch_result, models.BatchResult), batch_result
assert batch_result.results[0] == result, batch_result
assert read_balance() == opening_balance - Decimal("3.25")

files = [Path("fund.json"), *Path().glob("approval-*.json")]
proposal, *approvals = (json.loads(file.read_text()) for file in files)
body = models.GovernanceRequest.from_dict(dict(proposal=proposal, approvals=approvals))
operator = AuthenticatedClient(os.environ["OPERATOR_URL"], os.environ["OPERATOR_TOKEN"])
enactment = submit_proposal.sync(client=operator, body=body)
assert isinstance(enactment, models.WriteResult), enactment
