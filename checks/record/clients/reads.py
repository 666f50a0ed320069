"""The banks' reads, look-ups, receipts and statements."""

import json
import tempfile

from banks import FUNDER_ID
from clients.base import BaseClient
from network import format_time, get_time, get_time_us, run_command, send_request
from record import ENTRY_FIELDS


class ReadLoad(BaseClient):
    def run_read(self):
        bank_id, draw = self.pick_bank(), self.random.random()
        if draw < 0.75:
            account_id = self.pick_account(bank_id)
            self.read_path("account", bank_id, f"/v1/accounts/{account_id}", account=account_id)
        elif draw < 0.95:
            bank_id, currency = self.random.choice([0, bank_id, bank_id, FUNDER_ID]), self.random.choice(["EUR", "JPY"])
            self.read_path("position", bank_id, f"/v1/positions/{currency}", currency=currency)
        else:
            member_id = self.pick_bank()
            self.read_path("directory", bank_id, f"/v1/banks/{member_id}/EUR", member=member_id)

    def run_lookup(self):
        if not self.history:
            return
        write = self.random.choice(self.history)
        query = self.random.choice(["", f"?created_at={format_time(write['at'])}"])
        status, body = self.read_path(
            "lookup",
            write["bank"],
            f"/v1/transfers/{write['id']}{query}",
            id=write["id"],
            is_dated=bool(query) and "first_at" not in write,
        )
        if status == 200 and self.random.random() < 0.03:
            start = get_time()
            with tempfile.TemporaryDirectory(dir=self.root) as directory:
                status, output = run_command(
                    "receipt",
                    "get",
                    write["id"],
                    "--output",
                    f"{directory}/r.json",
                    "--config",
                    self.get_config(write["bank"]),
                    "--timeout",
                    4,
                )
                receipt = json.load(open(f"{directory}/r.json")) if status == 0 else None
                if receipt:
                    output = run_command(
                        "receipt", "verify", f"{directory}/r.json", "--genesis", f"{self.root}/network/genesis.json"
                    )[1]
            self.recorder.write_entry(
                "receipt",
                start=start,
                bank=write["bank"],
                id=write["id"],
                status=status,
                body=output[-1],
                certificate=receipt and receipt["certificate"],
            )

    def run_statement(self, account_id=None, is_whole=False):
        bank_id = account_id // 1000 if account_id else self.pick_bank()
        account_id = account_id or bank_id * 1000 + self.random.randrange(8, 24)
        period = {}
        if not is_whole:
            period["from"] = get_time_us() - int(self.random.random() ** 2 * 200e6)
            if self.random.random() < 0.8:
                period["to"] = period["from"] + self.random.randrange(20_000_000)
        start, query = get_time(), "&".join(f"{name}={format_time(value)}" for name, value in period.items())
        status, body = send_request(
            self.pick_port(bank_id), "GET", f"/v1/accounts/{account_id}/statement?{query}".rstrip("?")
        )
        opened_at, entries = get_time(), []
        page = body.pop("first_page") if status == 200 else None
        while page:
            entries += [list(map(entry.get, ENTRY_FIELDS)) for entry in page["entries"]]
            if "next_page" not in page:
                break
            status, page = send_request(self.pick_port(bank_id), "GET", f"/v1/statement-pages/{page['next_page']}")
            body, page = (body, page) if status == 200 else (page, None)
        self.recorder.write_entry(
            "statement",
            start=start,
            opened_at=opened_at,
            bank=bank_id,
            account=account_id,
            period=period,
            status=status,
            body=body,
            entries=entries,
        )
        return status

    def run_day_statement(self, bank_id=None, day=None):
        bank_id, day = bank_id or self.pick_bank(), day or self.random.choice(["current", "previous"])
        if self.random.random() < 0.3:
            self.read_path("day_entries", bank_id, f"/v1/days/{day}/statement.csv", day=day)
        return self.read_path("day", bank_id, f"/v1/days/{day}/balances", day=day)[0]
