"""The load of the operators and the delegates."""

import time
import uuid

from banks import CONTROLLER_ID, FUNDER_ID, SUPERVISOR_ID
from clients.base import BaseClient
from network import ALL_REPLICAS, DELEGATE_ROLES, format_amount, parse_time, run_command


class GovernanceLoad(BaseClient):
    def create_proposal(self, action, *options, approval_count=5, valid_seconds=3600):
        """action is the model's form of the proposal, and options its command line."""
        prefix = f"{self.root}/proposals/{uuid.uuid4().hex}"
        status, output = run_command("governance", "propose", f"{prefix}.json", "--valid-for", valid_seconds, *options)
        assert status == 0, output
        files = [f"{prefix}.json"]
        for index in self.random.sample(ALL_REPLICAS, approval_count):
            files.append(f"{prefix}-{index}.json")
            status, approval_output = run_command(
                "governance", "approve", files[0], "--config", self.get_operator_config(index), "--output", files[-1]
            )
            if status != 0:
                return self.recorder.write_entry("refused_approval", action=action, body=approval_output[-1])
        if approval_count < 5 and self.random.random() < 0.5:
            files.append(files[-1])
        if valid_seconds == 1:
            time.sleep(self.random.random() * 2)
        return {
            "bank": 0,
            "id": output[-1]["id"],
            "at": parse_time(output[-1]["created_at"]),
            "command": ["govern", *action],
            "files": files,
            "approval_count": approval_count,
            "expires_at": parse_time(output[-1]["expires_at"]),
        }

    def enact_proposal(self, *arguments, **validity):
        write = self.create_proposal(*arguments, **validity)
        return write and self.send_until_definite(
            write, 1 if write["approval_count"] < 5 else 15, command_probability=0.3
        )

    def enforce_proposal(self, *arguments):
        """Proposes again while the approvals are refused, as after a change of the operators' keys."""
        return next(filter(None, (self.enact_proposal(*arguments) for _ in range(5))), None)

    def run_restriction(self):
        bank_id = self.pick_bank()
        self.send_until_definite(
            self.create_write(CONTROLLER_ID, "restrict", bank_id, self.random.choice(["debits", "credits", "all"])),
            10,
            command_probability=0,
        )
        if self.random.random() < 0.5:
            self.enact_proposal(["release-holds", bank_id], "release-holds", "--bank-id", bank_id)
        for flags in [(self.random.random() < 0.5, self.random.random() < 0.5), (False, False)][
            self.random.randrange(2) :
        ]:
            self.enforce_proposal(
                ["set-restriction", bank_id, *flags],
                "set-restriction",
                "--bank-id",
                bank_id,
                "--debits",
                str(flags[0]).lower(),
                "--credits",
                str(flags[1]).lower(),
            )

    def run_governance(self):
        bank_id, draw = self.pick_bank(), self.random.random()
        validity = {
            "approval_count": self.random.choice([4, 5, 5, 5, 5, 7]),
            "valid_seconds": self.random.choice([1, 3600, 3600, 3600]),
        }
        if draw < 0.7:
            name = self.random.choice(["fund", "defund", "set-credit-limit"])
            account_id, _, amount, currency = self.pick_terms(bank_id)
            self.enact_proposal(
                [name, account_id, amount, currency],
                name,
                "--account",
                account_id,
                "--amount",
                format_amount(amount, currency),
                "--currency",
                currency,
                **validity,
            )
        elif draw < 0.78:
            for is_suspended in (True, False):
                self.enforce_proposal(
                    ["set-suspended", bank_id, is_suspended],
                    "set-suspended",
                    "--bank-id",
                    bank_id,
                    "--suspended",
                    str(is_suspended).lower(),
                )
        elif draw < 0.88:
            quotas = [self.random.choice([30, 1000, 1000]), self.random.choice([3, 1000, 1000])]
            self.enact_proposal(
                ["set-quotas", bank_id, *quotas],
                "set-quotas",
                "--bank-id",
                bank_id,
                "--account-quota",
                quotas[0],
                "--hold-quota",
                quotas[1],
                **validity,
            )
        elif draw < 0.98:
            account_id, bic = (
                self.pick_account(self.random.choice([bank_id, bank_id, 1])),
                f"BANKDEF{self.random.choice('ABCDEF')}XXX",
            )
            self.enact_proposal(
                ["set-directory-entry", bank_id, bic, account_id],
                "set-directory-entry",
                "--bank-id",
                bank_id,
                "--bic",
                bic,
                "--settlement-account",
                account_id,
                **validity,
            )
        else:
            self.enact_proposal(["add-currency", "CHF"], "add-currency", "--currency", "CHF", **validity)

    def run_funding(self):
        account_id, _, amount, currency = self.pick_terms(self.pick_bank())
        self.send_until_definite(
            self.create_write(
                FUNDER_ID, self.random.choice(["fund", "defund"]), account_id, amount, currency, self.pick_reference()
            ),
            1,
            command_probability=0,
        )

    def run_supervision(self):
        currency, account_id = self.random.choice(["EUR", "JPY"]), self.pick_account(self.pick_bank())
        self.read_path(
            "scheme",
            self.random.choice([0, SUPERVISOR_ID, CONTROLLER_ID, FUNDER_ID, 1]),
            f"/v1/scheme/positions?currency={currency}",
            currency=currency,
        )
        self.read_path(
            "account", self.random.choice(list(DELEGATE_ROLES)), f"/v1/accounts/{account_id}", account=account_id
        )
