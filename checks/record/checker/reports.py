"""Compares feeds, statements and receipts with the model."""

import bisect
import csv
import json

import history
from checker.base import CheckerBase
from checker.model import DAY_US
from network import DELEGATE_ROLES, parse_amount, parse_time
from record import LABEL_UNIT


def normalize_event(event):
    def parse_account(text):
        return text and int(text)

    detail, payment, original = parse_account(event.get("account_id")), event.get("payment", {}), event.get("original")
    if terms := event.get("transfer") or event.get("hold") or payment:
        detail = (
            parse_account(terms.get("debit_account")),
            parse_account(terms.get("credit_account")),
            parse_amount(terms["amount"]),
        )
        detail += (terms["reference"],) if "transfer" in event else () if "hold" in event else (terms.get("reason"),)
    return (
        event["record_index"],
        event["sequence"],
        parse_time(event["executed_at"]),
        event["type"],
        event["id"],
        detail,
        payment.get("details_error") or payment.get("details"),
        original and (original["debit_bank_id"], original["id"], original["reason"]),
    )


class ReportChecks(CheckerBase):
    def check_feeds(self):
        finals = {
            feed["bank"]: [
                {name: value for name, value in event.items() if name != "cursor"} for event in feed["events"]
            ]
            for feed in self.record["final_feed"]
        }
        for feed in self.record["final_feed"]:
            self.expect(feed["status"] == 0, "the whole feed is readable", feed["last"])
            observed = [
                normalize_event(event) for event in feed["events"] if self.history[event["record_index"]][0] >= 0
            ]
            mismatch = next(
                (
                    (one, other)
                    for one, other in zip(observed + [None], self.model.feeds[feed["bank"]] + [None], strict=False)
                    if one != other
                ),
                None,
            )
            self.counts["feed events"] += len(observed)
            for event in feed["events"]:
                if (original := event.get("original")) and feed["bank"] not in (0, *DELEGATE_ROLES):
                    self.counts[f"feed originals with error {original.get('error')}"] += 1
                    self.expect(
                        original.get("is_verified") or original.get("error") == "throttled",
                        "the feed verifies a true original",
                        feed["bank"],
                        event,
                    )
            self.expect(mismatch is None, "feed equals the model", feed["bank"], mismatch)
        for feed in self.record["followed_feed"]:
            final = next(final["events"] for final in self.record["final_feed"] if final["bank"] == feed["bank"])
            events, is_expected = feed["events"], feed["status"] is None
            if feed["status"] == 1 and self.lossy_resets:
                # It ends at the first cursor that a reset has dropped.
                events = [
                    event
                    for event in events
                    if "record_index" in event and not self.is_dropped_cursor(int(event["cursor"]))
                ]
                end_index = min(index for index in self.lossy_resets if index > events[-1]["record_index"])
                final, is_expected = [event for event in final if event["record_index"] < end_index], True
            mismatch = next(
                ((one, other) for one, other in zip(events + [None], final + [None], strict=False) if one != other),
                None,
            )
            self.expect(
                is_expected and mismatch is None, "one `feed --follow` outlasts all faults", feed["status"], mismatch
            )
        indexes = {bank_id: [event["record_index"] for event in events] for bank_id, events in finals.items()}
        for span in self.record["feed"]:
            low, high = (
                bisect.bisect_left(indexes[span["bank"]], span[name] % LABEL_UNIT)
                for name in ("first_cursor", "cursor")
            )
            mismatch = next(
                (
                    (one, other)
                    for one, other in zip(
                        [*map(json.loads, span["events"]), None], finals[span["bank"]][low:high] + [None], strict=False
                    )
                    if one != other
                ),
                None,
            )
            self.expect(
                mismatch is None and span["first_cursor"] < span["cursor"],
                "resumed feed has no gap or repetition",
                span["bank"],
                span["first_cursor"],
                span["cursor"],
                mismatch,
            )
        for entry in self.record["feed_error"]:
            self.counts[f"feed error {entry['status']} {json.loads(entry['body']).get('code')}"] += 1
            resume_cursor = json.loads(entry["body"]).get("resume_cursor")
            if resume_cursor is not None and self.is_dropped_cursor(entry["cursor"]):
                is_expected = int(resume_cursor) % LABEL_UNIT == self.label_ends[entry["cursor"] // LABEL_UNIT]
                self.expect(is_expected, "resume_cursor is the end of the kept history", entry)
            else:
                self.expect(
                    entry["status"] not in (410, 422) and "too_old" not in entry["body"] and resume_cursor is None,
                    "a valid cursor is accepted",
                    entry,
                )

    def check_statements(self):
        for call in self.record["statement"]:
            self.counts[f"statement status {call['status']}"] += 1
            self.expect(call["status"] != 410, "the archive serves statements", call["start"], call["body"])
            if call["status"] != 200:
                continue
            movements, period = self.model.movements[call["account"]], call["period"]

            def find_position(time, movements=movements):
                return bisect.bisect_left(movements, time, key=lambda movement: movement.time)

            first, end = find_position(period.get("from", 0)), find_position(period.get("to", float("inf")))
            observed = [
                (
                    *entry[:2],
                    parse_time(entry[2]),
                    entry[3],
                    entry[4] and int(entry[4]),
                    parse_amount(entry[5]),
                    parse_amount(entry[6]),
                    *entry[7:],
                )
                for entry in call["entries"]
            ]
            last = first + len(observed)

            def get_balance(position, movements=movements, account_id=call["account"]):
                return movements[position - 1].balance if position else self.model.opening_balances[account_id]

            saved_count = bisect.bisect_right(
                movements,
                self.get_saved_sequence(call["start"]),
                key=lambda movement: (
                    movement.sequence + (self.history[movement.record_index][0] == history.PAYMENT_ENDED)
                ),
            )
            possible_positions = [first] if observed else range(min(first, saved_count), first + 1)
            is_equal = (
                observed == movements[first:last]
                and min(end, saved_count) <= last <= end
                and any(
                    [parse_amount(call["body"][name]) for name in ("opening_balance", "closing_balance")]
                    == [get_balance(position), get_balance(position + len(observed))]
                    for position in possible_positions
                )
            )
            self.expect(
                is_equal,
                "statement equals the model",
                call["account"],
                period,
                call["body"],
                len(observed),
                end - first,
                next((pair for pair in zip(observed, movements[first:], strict=False) if pair[0] != pair[1]), None),
            )
            if period.get("to", float("inf")) < call["start"] * 1e6 and not self.has_clock_faults:
                self.expect(
                    last == end,
                    "a past period is complete",
                    call["account"],
                    period,
                    call["start"],
                    len(observed),
                    end - first,
                )

    def check_days(self):
        model = self.model
        for call in self.record["day"]:
            self.counts[f"day statement status {call['status']}"] += 1
            self.expect(call["status"] in (0, 200, 429, 503, 504), "a day statement is served", call)
            if call["status"] != 200:
                continue
            body, expected = call["body"], {}
            start_time, end_time = parse_time(body["from"]), parse_time(body["to"])
            is_day = (
                start_time % DAY_US == 0
                and body["is_final"] == (end_time == start_time + DAY_US)
                and body["number"] == start_time // DAY_US - 10956
            )
            is_current = (
                self.has_clock_faults
                or call["start"] // 86400 <= start_time // DAY_US + (call["day"] == "previous") <= call["end"] // 86400
            )
            self.expect(
                is_day and is_current,
                "the period and number of a business day",
                {**call, "body": {**body, "accounts": None}},
            )
            for account_id, account in model.accounts.items():
                if account["bank"] == call["bank"]:
                    movements = model.movements[account_id]
                    first, end = (
                        bisect.bisect_left(movements, time, key=lambda movement: movement.time)
                        for time in (start_time, end_time)
                    )
                    credits, debits = (
                        [abs(movement.amount) for movement in movements[first:end] if movement.amount * sign > 0]
                        for sign in (1, -1)
                    )
                    opening_balance = (
                        movements[first - 1].balance if first else model.opening_balances.get(account_id, 0)
                    )
                    expected[account_id] = [
                        opening_balance,
                        len(credits),
                        sum(credits),
                        len(debits),
                        sum(debits),
                        opening_balance + sum(credits) - sum(debits),
                    ]
                    if call["day"] == "current":
                        self.expect(
                            all(
                                movement.sequence >= self.get_saved_sequence(call["start"])
                                for movement in movements[end : end + 1]
                            )
                            or body["is_final"],
                            "an intraday report reflects saved writes",
                            call["start"],
                            account_id,
                        )

            def get_figures(entry):
                return [
                    parse_amount(str(entry[name]))
                    for name in (
                        "opening_balance",
                        "credit_count",
                        "credit_sum",
                        "debit_count",
                        "debit_sum",
                        "closing_balance",
                    )
                ]

            observed = {int(entry["account_id"]): get_figures(entry) for entry in body["accounts"]}
            listed = {
                account_id: figures
                for account_id, figures in expected.items()
                if any(figures) or model.account_spans[account_id][0] < end_time <= model.account_spans[account_id][1]
            }
            wrong_ids = [
                account_id for account_id in {*observed, *listed} if observed.get(account_id) != listed.get(account_id)
            ]
            for total in body["totals"]:
                sums = [
                    sum(column)
                    for column in zip(
                        *[
                            figures
                            for account_id, figures in expected.items()
                            if model.accounts[account_id]["currency"] == total["currency"]
                        ],
                        strict=False,
                    )
                ]
                wrong_ids += [total["currency"]] * (get_figures(total) != sums)
            self.counts["final day statements with entries"] += body["is_final"] and any(
                figures[1] for figures in expected.values()
            )
            self.expect(
                not wrong_ids,
                "day statement equals the model",
                call["start"],
                body["from"],
                body["to"],
                [(name, observed.get(name), expected.get(name)) for name in wrong_ids],
            )

    def check_day_entries(self):
        for call in self.record["day_entries"]:
            if call["status"] == 200:
                observed = [
                    (int(row["record_index"]), int(row["account_id"]), parse_amount(row["amount"]))
                    for row in csv.DictReader(call["body"].splitlines())
                ]
                day = (
                    self.history[observed[0][0]][2] // DAY_US
                    if observed
                    else call["start"] // 86400 - (call["day"] == "previous")
                )
                expected = sorted(
                    (movement.record_index, account_id, movement.amount)
                    for account_id, movements in self.model.movements.items()
                    if self.model.accounts[account_id]["bank"] == call["bank"]
                    for movement in movements
                    if movement.time // DAY_US == day
                )
                missing, is_ordered = (
                    expected[len(observed) :],
                    [entry[0] for entry in observed] == sorted(entry[0] for entry in observed),
                )
                is_complete = (
                    not missing
                    or self.has_clock_faults
                    and not observed
                    or call["day"] == "current"
                    and self.history[missing[0][0]][1] >= self.get_saved_sequence(call["start"])
                )
                self.expect(
                    is_ordered and is_complete and sorted(observed) == expected[: len(observed)],
                    "the entries of a day equal the model",
                    call["bank"],
                    call["start"],
                    call["day"],
                    missing[:1],
                )

    def has_ended_key(self, call):
        return any(
            sequence <= self.get_possible_sequence(call["end"])
            and max(end_time, self.outcomes[sequence]["time"]) >= (call["start"] - 20 * self.has_clock_faults - 1) * 1e6
            for key in self.model.banks.get(call["bank"], {"keys": ()})["keys"]
            for sequence, end_time in self.model.key_ends.get(key, [])
        )

    def check_receipts(self):
        roots = {}
        for call in self.record["end_receipt"]:
            self.counts[f"receipt of an end, status {call['status']}"] += 1
            payment, body = self.model.payments[tuple(call["key"])], call["body"]
            if call["status"] == 200:
                is_equal = [body.get("record_index"), body.get("id"), body.get("type")] == [
                    payment["end_index"],
                    call["key"][1],
                    "transfer" if payment["state"] == "settled" else "payment_" + payment["state"],
                ]
                self.expect(body.get("is_valid") and is_equal, "a receipt proves the end of a payment", call, payment)
            else:
                self.expect(call["status"] in (-1, 0, 429, 503, 504), "either bank gets the receipt of an end", call)
        for call in self.record["receipt"]:
            self.counts[f"receipt exit code {call['status']}"] += 1
            if "unauthorized" in call["body"].get("error", "") and self.has_ended_key(call):
                continue
            is_unanswered = "no matching replies" in call["body"].get("error", "")
            self.expect(
                call["status"] != 1,
                "receipt get without an answer exits 3" if is_unanswered else "a saved write has a receipt",
                call,
            )
            if call["status"] == 0:
                body, statement = call["body"], call["certificate"]["statement"]
                outcome = self.outcomes.get(body.get("sequence"), {})
                self.expect(
                    body.get("is_valid")
                    and outcome.get("key") == (call["bank"], call["id"])
                    and outcome["result"] == body["result"],
                    "receipt equals the outcome",
                    body,
                )
                self.expect(
                    len({index for index, _ in call["certificate"]["signatures"]}) >= 5,
                    "a certificate has five signers",
                    call,
                )
                self.expect(
                    roots.setdefault(statement["number"], statement) == statement, "one root per checkpoint", call
                )
