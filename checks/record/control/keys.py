"""Rotates the keys of banks and delegates."""

import signal
import time

from banks import CONTROLLER_ID, FUNDER_ID
from clients.workers import Client
from control.base import BaseController
from network import DELEGATE_ROLES, format_amount, format_time, get_time, get_time_us, run_command

# Gateways 0 and 1 of a bank have an unrestricted key, and gateway 2 has one of these [roles, max_amount in EUR].
KEY_PERMISSIONS = [
    [["pay"], 1500],
    [["pay", "answer"], 4000],
    [["pay"], None],
    [["answer"], None],
    [["read"], None],
    [["administer"], None],
    [["administer", "pay"], 3000],
]


class KeyRotation(BaseController):
    def add_key(self, client, bank_id, permissions):
        config, public_key, key_file = self.create_key(bank_id)
        proof = run_command("bank", "prove-key", key_file, "--config", self.keys[bank_id][0])[1][-1]["proof"]
        return client.send_until_definite(
            client.create_write(bank_id, "add_key", public_key, proof, permissions), 60
        ) == "ok" and (config, public_key)

    def rotate_restricted_key(self, client, bank_id):
        if bank_id in self.restricted_keys:
            client.send_until_definite(
                client.create_write(bank_id, "retire_key", self.restricted_keys[bank_id][1], 0), 30
            )
        if key := self.add_key(client, bank_id, client.random.choice(KEY_PERMISSIONS)):
            self.restricted_keys[bank_id] = key
            self.restart_gateway(bank_id, 2)

    def rotate_key(self, client, bank_id=None, method=None):
        bank_id, method = (
            bank_id or client.pick_bank(),
            method or client.random.choice(["retire", "retire", "revoke", "retire_and_revoke", "replace"]),
        )
        old_config, old_key = self.keys[bank_id]
        if method == "replace":
            key = self.create_key(bank_id)[:2]
            write = client.create_proposal(
                ["replace-keys", bank_id, key[1]], "replace-keys", "--bank-id", bank_id, "--public-key", key[1]
            )
            key = write and client.send_until_definite(write, 100) == "ok" and key
        else:
            client.send_until_definite(client.create_write(bank_id, "retire_key", old_key, 0))
            key = self.add_key(client, bank_id, None)
        if not key:
            return
        self.use_config(bank_id, *key)
        self.restart_gateway(bank_id, 0, signal.SIGTERM)
        if method.startswith("retire"):
            # Both gateways are tried, and the one with the old key may lose its connections first.
            client.send_until_definite(
                client.create_write(bank_id, "retire_key", old_key, client.random.choice([0, 1, 2])), 30
            )
        if method.endswith("revoke"):
            client.enforce_proposal(["revoke-key", old_key], "revoke-key", "--public-key", old_key)
        time.sleep(2.5)
        self.restart_gateway(bank_id, 1)
        self.rotate_restricted_key(client, bank_id)
        client.send_write(client.create_transfer(bank_id), config=old_config)

    def run_rotation(self, client: Client) -> None:
        with self.rotation_lock:
            client.random.choices([self.rotate_key, self.rotate_encryption_key, self.rotate_delegate], [3, 1, 1])[0](
                client
            )

    def rotate_encryption_key(self, client):
        start, config = get_time(), client.get_config(bank_id := client.pick_bank())
        public_key = run_command("payment", "key", "generate", "--config", config)[1][-1].get("encryption_key")
        status, output = run_command(
            "payment", "key", "rotate", "--public-key", public_key, "--config", config, "--timeout", 4
        )
        self.recorder.write_entry(
            "action",
            start=start,
            via=config,
            bank=bank_id,
            action="encryption_key",
            key=None,
            fields={},
            status=status,
            body=output[-1],
        )

    def delegate_role(self, client, delegate_id, seconds=3600):
        (config, public_key, _), expires_at = self.create_key(delegate_id), get_time_us() + seconds * 1_000_000
        daily_limit = client.random.choice([50_000, 300_000]) if delegate_id == FUNDER_ID else None
        limit = ["--daily-limit", format_amount(daily_limit, "EUR"), "--currency", "EUR"] if daily_limit else []
        if (
            client.enforce_proposal(
                ["delegate", delegate_id, public_key, expires_at, daily_limit],
                "delegate",
                "--delegate-id",
                delegate_id,
                "--public-key",
                public_key,
                "--role",
                DELEGATE_ROLES[delegate_id],
                "--expires-at",
                format_time(expires_at),
                *limit,
            )
            == "ok"
        ):
            time.sleep(0.5 * (delegate_id in self.keys))
            self.use_config(delegate_id, config, public_key)
            self.restart_gateway(delegate_id, 0)

    def rotate_delegate(self, client):
        delegate_id = client.random.choice([FUNDER_ID, FUNDER_ID, CONTROLLER_ID])
        if client.random.random() < 0.5:
            self.delegate_role(client, delegate_id, 3)
            time.sleep(4)
        self.delegate_role(client, delegate_id)
