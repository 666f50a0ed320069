"""Checks each write against the validity and the permissions of its key."""

import bisect
import collections

from checker.base import CheckerBase
from checker.model import DAY_US, INFINITY
from network import DELEGATE_ROLES
from record import PAYMENT_COMMANDS

COMMAND_ROLES = {
    "answer": "answer",
    "receiving": "answer",
    **dict.fromkeys(("open", "blocks", "close", "add_key", "retire_key", "encryption_key"), "administer"),
}


class KeyChecks(CheckerBase):
    def list_refusals(self, key, write):
        """Returns the results by which the permissions of key may refuse write. None stands for no refusal."""
        (name, *fields), (roles, limit) = write["command"], self.model.key_permissions.get(key) or (None, None)
        if (
            roles
            and ("answer" if name == "notice" and fields[0] != "recall" else COMMAND_ROLES.get(name, "pay"))
            not in roles
        ):
            return {"missing_role"}
        if roles and "pay" not in roles and write["id"][14] != "7" and name not in ("answer", "notice"):
            return {"missing_role"}
        if roles and name in ("add_key", "retire_key"):
            other_roles, other_limit = (
                fields[2] if name == "add_key" else self.model.key_permissions.get(fields[0])
            ) or (["all"], None)
            # The ledger may refuse the command for another reason first.
            return (
                {None}
                if set(other_roles) <= {"read", *roles} and (other_limit or INFINITY) <= (limit or INFINITY)
                else {"missing_role", None}
            )
        amounts, hold = [], name == "post" and self.model.hold_history.get((write["bank"], fields[0]))
        if name in (*PAYMENT_COMMANDS, "hold", "return"):
            amounts = [fields[2:4]]
        elif name == "group":
            amounts = [leg[2:4] for leg in fields[0] if not leg[4]]
        elif hold:
            amounts = [(fields[1] or hold["terms"][2], hold["terms"][3])]
        if limit and (
            sum(amount for amount, _ in amounts) > limit or any(currency != "EUR" for _, currency in amounts)
        ):
            return {"limit_exceeded", None} if hold else {"limit_exceeded"}
        return {None}

    def check_keys(self):
        config_keys, gateways = (
            {entry["config"]: entry["key"] for entry in self.record["config"]},
            collections.defaultdict(list),
        )
        for entry in self.record["gateway"]:
            gateways[entry["port"]].append(entry)

        def list_keys(call):
            if isinstance(call["via"], str):
                return [config_keys[call["via"]]]
            starts = [entry for entry in gateways[call["via"]] if entry["end"] <= call["end"]]
            return [entry["key"] for entry in starts if entry["end"] > call["start"]] + [
                entry["key"] for entry in starts if entry["end"] <= call["start"]
            ][-1:]

        for sequence, outcome in self.outcomes.items():
            if outcome["key"][0] and outcome["senders"]:
                # A key is checked once per request, so the request that retires it may continue in that block.
                def is_valid(key, sequence=sequence, outcome=outcome):
                    return all(
                        sequence <= ended or outcome["time"] <= end_time
                        for ended, end_time in self.model.key_ends.get(key, [])
                    )

                keys = [key for call in outcome["senders"] for key in list_keys(call) if is_valid(key)]
                if self.expect(keys, "no write with an ended key", sequence, outcome["write"]):
                    refusals = [self.list_refusals(key, outcome["write"]) for key in keys]
                    self.expect(
                        any(results == {None} or None in results and outcome["result"] != "ok" for results in refusals),
                        "no write beyond its key's permissions",
                        outcome["write"],
                        refusals,
                    )
        for attempts in self.attempts.values():
            for call, write, answer in attempts:
                if answer.get("result") not in ("missing_role", "limit_exceeded"):
                    continue
                if write["bank"] in DELEGATE_ROLES:
                    (low, high), totals = self.get_window(call), self.model.funder_totals
                    remainders = [
                        entry[2]
                        for entry in totals[
                            max(0, bisect.bisect_left(totals, (low + 1,)) - 1) : bisect.bisect_left(totals, (high + 1,))
                        ]
                    ]
                    is_same_day = self.has_clock_faults or any(
                        entry[1] >= call["start"] * 1e6 // DAY_US and entry[0] <= high for entry in totals
                    )
                    self.expect(
                        write["command"][3] != "EUR" or is_same_day and min(remainders) < write["command"][2],
                        "limit_exceeded only beyond the day's limit",
                        call,
                        remainders,
                    )
                else:
                    self.expect(
                        any(answer["result"] in self.list_refusals(key, write) for key in list_keys(call)),
                        "a refusal fits the key's permissions",
                        call["via"],
                        write,
                        answer,
                    )
