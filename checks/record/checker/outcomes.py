"""Matches each stored write with its calls, and checks their answers and their real-time order."""

import collections

import history
from checker.base import CheckerBase, parse_terms
from checker.model import INFINITY
from network import Entry, parse_time
from record import DEFERRALS, INDEFINITE, PAYMENT_COMMANDS


def get_terms(command):
    """A queued transfer's times and urgency are no terms."""
    return command[:6] if command[0] == "queue" else command


def get_grace_period(call: Entry) -> int:
    """Returns the seconds after its end in which an action may execute.

    A change of the mode has none, unless interrupted.
    """
    return 0 if call["action"] == "receiving" and call["status"] else 31


class OutcomeChecks(CheckerBase):
    def check_answer_forms(self):
        for call in self.record["writes"]:
            for write, answer in zip(call["writes"], call["answers"], strict=False):
                result, is_command = answer.get("result"), isinstance(call["via"], str)
                self.attempts[write["bank"], write["id"]].append((call, write, answer))
                self.counts[f"answer {result}"] += 1
                position = 0 if result in INDEFINITE | {"queued", "offered"} else 1 if result == "ok" else 2
                if "status" in answer and result and not (answer.get("is_file") and result == "id_conflict"):
                    self.expect(
                        answer["status"] == ("unknown", "applied", "rejected")[position],
                        "status matches result",
                        write,
                        answer,
                    )
                if not call.get("is_batch") and call["status"] is not None:
                    unknown_statuses = (
                        (202, 429, 503, 504) if result in ("queued", "offered") else (403, 410, 429, 503, 504)
                    )
                    expected = ((3,), (0,), (1,)) if is_command else (unknown_statuses, (200,), (409,))
                    if result:
                        self.expect(
                            call["status"] in expected[position],
                            "HTTP status or exit code",
                            call["via"],
                            call["status"],
                            write,
                            answer,
                        )
                    elif not write["bank"]:
                        self.refused_submissions += [(call, write)] * (call["status"] == 1)
                    else:
                        self.counts[f"write without a result, status {call['status']}"] += 1
                        self.expect(
                            call["status"] not in expected[1] + expected[2] or call["status"] == 0 and not is_command,
                            "no final status without a result",
                            call,
                        )

    def collect_outcomes(self):
        """Takes the order from a replica's history.

        Every stored write needs a call that sent it, and every answer must agree with it.
        """
        lookups = collections.defaultdict(list)
        for call in self.record["lookup"]:
            self.counts[f"lookup status {call['status']}"] += 1
            if call["status"] == 200:
                lookups[call["bank"], call["id"]].append(call)
        for call in self.record["action"] + [
            call for call in self.record["iso_action"] if not call["fields"].get("is_contradicting")
        ]:
            self.actions[call["bank"], call["action"], *(call["key"] or ())].append(call)
        for record_index, (tag, sequence, time, *fields) in enumerate(self.history):
            if tag != history.WRITE:
                continue
            key, (created_at, result, command) = tuple(fields[:2]), fields[2:]
            # The ledger records its refusal of a return whose id it may have dropped.
            self.expect(
                self.sequence_of.setdefault(key, sequence) == sequence or result == "beyond_id_window",
                "no id is executed twice",
                key,
            )
            outcome = self.outcomes[sequence] = dict(
                key=key,
                result=result,
                time=time,
                record_index=record_index,
                sequence=sequence,
                created_at=created_at,
                end=INFINITY,
                write={"bank": key[0], "id": key[1], "command": command},
                senders=[],
            )
            if key in self.attempts:
                self.match_attempts(outcome, command, lookups[key])
            elif command[0] != "marker":
                self.match_actions(outcome, command)
            self.expect(outcome["senders"] or command[0] == "marker", "a client sent each stored write", key, command)
            outcome["start"] = min([call["start"] for call in outcome["senders"]] or [0])
        for key, attempts in self.attempts.items():
            answers = [answer for _, _, answer in attempts if answer.get("result") not in INDEFINITE] + lookups[key]
            self.expect(key in self.sequence_of or not answers, "each answered write is stored", key, answers)

    def match_attempts(self, outcome, stored_command, lookups):
        key, attempts = outcome["key"], self.attempts[outcome["key"]]

        def is_stored(write):
            name, *fields = write["command"]
            if stored_command[0] == "cancel_id":
                return write["at"] == outcome["created_at"] and "iso" in write
            is_same_kind = name == stored_command[0] or stored_command[0] == "transfer" and name in PAYMENT_COMMANDS
            return (
                write["at"] == outcome["created_at"]
                and is_same_kind
                and fields[: 5 if name == "queue" else len(stored_command) - 1] == stored_command[1:6]
            )

        senders = [(call, write) for call, write, _ in attempts if is_stored(write)]
        if not senders:
            return
        outcome.update(
            {
                "cancelled_write" if stored_command[0] == "cancel_id" else "write": senders[0][1],
                "senders": [call for call, _ in senders],
            }
        )
        outcome["end"] = min(
            [
                call["end"]
                for call, _, answer in attempts
                if answer.get("iso", {}).get("sequence") == outcome["sequence"]
            ],
            default=INFINITY,
        )
        command, answers = outcome["write"]["command"], []

        def has_no_effect(call, answer):
            return (
                call["status"] in (400, 403, 422, 502)
                or call["status"] == 410
                and not self.has_unknown_target(outcome)
                or answer.get("result") in ("missing_role", "limit_exceeded", "skipped")
                or answer.get("iso", {}).get("text", "").startswith("refused:")
            )

        self.expect(
            not all(has_no_effect(call, answer) for call, write, answer in attempts if is_stored(write)),
            "a refused attempt has no effect",
            outcome["write"],
            outcome["result"],
            [(call["via"], call["start"], call["status"], answer) for call, _, answer in attempts],
        )
        if stored_command[0] == "queue":
            self.expect(
                stored_command[6:] in (command[6:], [command[6], None, command[8]]),
                "the times of the first write are stored",
                command,
                stored_command,
            )
        for call, write, answer in attempts:
            if answer.get("result") in INDEFINITE:
                continue
            is_conflict = answer["result"] == "id_conflict"
            self.expect(
                is_conflict == (get_terms(write["command"]) != get_terms(command)),
                "id_conflict exactly for other terms",
                write,
                answer,
                command,
            )
            if is_conflict and answer.get("is_file"):
                is_similar = write["at"] == outcome["created_at"] and write["command"][1:4] == command[1:4]
                self.expect(
                    answer["status"] == ("unknown" if is_similar else "rejected"),
                    "the status of a conflicting row",
                    write,
                    answer,
                    command,
                )
            if not is_conflict and not answer.get("is_file") and not answer.get("is_state"):
                first_date = parse_time(answer["repeat_of"]) if "repeat_of" in answer else write["at"]
                self.expect(
                    first_date == outcome["created_at"],
                    "repeat_of is the first date",
                    write,
                    answer,
                    outcome["created_at"],
                )
            answers.append((call, answer))
        for call in lookups:
            body = call["body"]
            is_equal = [body["record_index"], parse_time(body["executed_at"]), parse_time(body["created_at"])] == [
                outcome[name] for name in ("record_index", "time", "created_at")
            ]
            terms = list(parse_terms(body["transfer"])) if "transfer" in body else None
            self.expect(
                is_equal and terms == (command[1:6] if command[0] in PAYMENT_COMMANDS else None),
                "look-up equals the stored write",
                call,
                command,
            )
            answers.append((call, body["write"]))
            self.ended_lookups += [(call, key)] * (outcome["result"] in ("offered", "queued"))
        for call, answer in answers:
            outcome["end"], is_pending = (
                min(outcome["end"], call["end"]),
                outcome["result"] in ("offered", "queued") and answer["result"] != "id_conflict",
            )
            # With another status, the gateway has the first result but could not read the present state.
            if is_pending and call["status"] not in (429, 503, 504):
                self.state_answers.append((call, key, answer["result"]))
            if is_resolved := self.has_unknown_target(outcome) and answer["result"] != "id_conflict":
                self.target_answers.append((call, outcome, answer["result"]))
            is_equal = (answer.get("is_state") or answer["sequence"] == outcome["sequence"]) and (
                is_pending or is_resolved or answer["result"] in (outcome["result"], "id_conflict")
            )
            self.expect(
                is_equal,
                "one outcome per id",
                key,
                outcome["sequence"],
                outcome["result"],
                call["via"],
                call["start"],
                answer,
            )

    @staticmethod
    def has_unknown_target(outcome: Entry) -> bool:
        return outcome["result"] in ("unknown_payment", "unknown_hold")

    def match_actions(self, outcome, command):
        """Finds the calls for which a gateway may have sent this write under an id of its own."""
        name, *fields = command
        if name == "answer":
            action, key, terms = "reject" if fields[2] else "accept", fields[:2], {"reason": fields[2]}
        elif name == "return":
            action, key, terms = name, fields[5:7], {"reason": fields[9]}
        elif name == "notice":
            action, key, terms = (
                "recall" if fields[0] == "recall" else "refuse-recall",
                fields[1:3],
                {"reason": fields[5]},
            )
        else:
            action, key, terms = name, (), {"mode": fields[0] if fields else None}
        self.action_outcomes[outcome["key"][0], action, *key].append(outcome)
        outcome["senders"] = [
            call
            for call in self.actions[outcome["key"][0], action, *key]
            if all(call["fields"].get(field) == value for field, value in terms.items())
            and (
                self.has_clock_faults
                or call["start"] * 1e6 <= outcome["time"] <= (call["end"] + get_grace_period(call)) * 1e6
            )
        ]

    def check_real_time_order(self):
        reads = [
            call for kind in ("account", "position", "scheme") for call in self.record[kind] if call["status"] == 200
        ]
        observations = sorted(
            [(outcome["end"], sequence) for sequence, outcome in self.outcomes.items() if outcome["end"] < INFINITY]
            + [(call["end"], call["body"]["sequence"]) for call in reads]
        )
        self.observed_times, self.observed_maxima, maximum = [time for time, _ in observations], [], 0
        for _, sequence in observations:
            self.observed_maxima.append(maximum := max(maximum, sequence))
        for sequence, outcome in self.outcomes.items():
            self.expect(
                sequence > self.get_saved_sequence(outcome["start"]),
                "writes in real-time order",
                sequence,
                outcome["write"],
            )
            self.expect(
                outcome["time"] <= (outcome["end"] + 20 * self.has_clock_faults) * 1e6,
                "block time is at most 20 s ahead",
                sequence,
                outcome["time"],
                outcome["end"],
            )
        for call in reads:
            self.expect(
                call["body"]["sequence"] >= self.get_saved_sequence(call["start"]), "reads reflect saved writes", call
            )
        self.sorted_sequences, self.start_maxima, maximum = sorted(self.outcomes), [], 0
        for sequence in self.sorted_sequences:
            self.start_maxima.append(maximum := max(maximum, self.outcomes[sequence]["start"]))
        quiescent_at = self.record["quiescent"][0]["end"]
        for call in self.record["lookup"]:
            sequence = self.sequence_of.get((call["bank"], call["id"]))
            if call["status"] in (404, 410) and sequence and self.is_beyond_id_window(call, (call["bank"], call["id"])):
                self.counts["look-ups beyond the id window"] += 1
                self.expect(
                    call["status"] == 410 or not call.get("is_dated"),
                    "no not_found for a saved write under its date",
                    call,
                )
            elif call["status"] == 410 and sequence and self.is_hold_untraceable(call, (call["bank"], call["id"])):
                self.counts["look-ups of late posts and voids that are too_old"] += 1
            elif call["status"] in (404, 410) and sequence:
                is_final = all(attempt["end"] + 30 < call["start"] for attempt in self.outcomes[sequence]["senders"])
                is_saved = (
                    sequence <= self.get_saved_sequence(call["start"]) or is_final or call["start"] > quiescent_at
                )
                self.expect(not is_saved, "look-up finds a saved write", call, sequence)
        for key, attempts in self.attempts.items():
            for call, write, answer in attempts:
                if (
                    answer.get("result") == "too_old"
                    and key in self.sequence_of
                    and key[0]
                    and self.is_beyond_id_window(call, key)
                ):
                    self.counts["writes refused beyond the id window"] += 1
                elif (
                    answer.get("result") == "too_old"
                    and key in self.sequence_of
                    and not self.is_hold_untraceable(call, key)
                ):
                    self.expect(
                        self.sequence_of[key] > self.get_saved_sequence(call["start"]),
                        "no too_old for a saved " + ("id" if key[0] else "proposal"),
                        call["via"],
                        call["start"],
                        write,
                    )
                elif answer.get("result") == "id_used":
                    self.expect(
                        key in self.sequence_of, "id_used only for a stored id", call["via"], call["start"], write
                    )
        for call, write in self.refused_submissions:
            self.expect(
                self.sequence_of.get((0, write["id"]), INFINITY) > self.get_saved_sequence(call["start"]),
                "a repeated proposal gets its outcome",
                call["start"],
                write["command"],
                call["answers"],
            )
        for call in self.record["writes"]:
            if call.get("is_batch"):
                self.check_batch(call)

    def check_batch(self, call):
        sequences, deferred = [], None
        for write, answer in zip(call["writes"], call["answers"], strict=False):
            key = (write["bank"], write["id"])
            if key in self.sequence_of and self.is_only_sender(call, key):
                sequences.append(self.sequence_of[key])
                if deferred:
                    self.expect(
                        False,
                        "no transfer overtakes a deferred one",
                        call["via"],
                        call["start"],
                        deferred,
                        write,
                        answer,
                    )
            elif key not in self.sequence_of and answer.get("result") in DEFERRALS:
                deferred = (write, answer)
                self.counts["deferred transfers in batches"] += 1
        self.expect(sequences == sorted(sequences), "batch order", call["via"], call["start"], call["status"])

    def is_only_sender(self, call, key):
        outcome = self.outcomes[self.sequence_of[key]]
        return all(other is call or other["start"] > outcome["end"] for other, _, _ in self.attempts[key])
