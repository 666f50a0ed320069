"""Falsifies single observations of a record, for the checker's self-test."""

import json

import history
from network import ALL_REPLICAS, REPLICA_COUNT, Entry, format_time, parse_time
from record import LABEL_UNIT, Record

# The checker ignores a record with this event tag.
UNUSED_TAG = 255


def find_answer(record, condition):
    cases = [
        (call, write, answer)
        for call in record["writes"]
        for write, answer in zip(call["writes"], call["answers"], strict=False)
        if condition(call, write, answer)
    ]
    return cases[len(cases) // 2]


def find_call(record, kind, condition=lambda call: True):
    calls = [call for call in record[kind] if call["status"] == 200 and condition(call)]
    return calls[len(calls) // 2]


def lose_transfer(record):
    write = find_answer(
        record, lambda call, write, answer: write["command"][0] == "transfer" and answer.get("result") == "ok"
    )[1]
    for feed in record["final_feed"]:
        feed["events"] = [event for event in feed["events"] if event["id"] != write["id"]]


def pay_repeat_again(record):
    answer = find_answer(record, lambda call, write, answer: "repeat_of" in answer and answer["result"] == "ok")[2]
    answer["sequence"] += 10**9
    del answer["repeat_of"]


def accept_conflict(record):
    find_answer(record, lambda call, write, answer: answer.get("result") == "id_conflict")[2].update(
        result="ok", status="applied"
    )


def reject_funded_hold(record):
    write = find_answer(
        record, lambda call, write, answer: write["command"][0] == "hold" and answer.get("result") == "ok"
    )[1]
    for call in record["writes"]:
        if call["writes"][0]["id"] == write["id"] and call["answers"][0].get("result") == "ok":
            call["answers"][0].update(result="insufficient_funds", status="rejected")
            call["status"] = 409


def remove_consent(record):
    write = find_answer(
        record,
        lambda call, write, answer: (
            write["command"][0] == "group"
            and answer.get("result") == "ok"
            and any(leg[0] // 1000 != write["bank"] for leg in write["command"][1])
        ),
    )[1]
    for call in record["writes"]:
        if call["writes"][0]["id"] == write["id"] and call["writes"][0]["command"][0] == "group":
            call["writes"][0]["command"][1] = [[*leg[:4], None] for leg in write["command"][1]]


def remove_approval(record):
    for call in record["writes"]:
        call["writes"][0]["approval_count"] = 4


def use_ended_key(record):
    genesis_keys = {entry["bank"]: entry["key"] for entry in record["config"] if entry["is_genesis"]}
    banks = {entry["key"]: entry["bank"] for entry in record["config"]}
    for entry in record["gateway"]:
        entry["key"] = genesis_keys.get(banks.get(entry["key"]))


def serve_stale_read(record):
    call = find_call(record, "account")
    call.update(start=call["start"] + 5, end=call["end"] + 5)


def change_balance(record):
    find_call(record, "account")["body"]["balance"] += "1"


def omit_statement_entry(record):
    del find_call(record, "statement", lambda call: len(call["entries"]) > 2)["entries"][1]


def repeat_feed_event(record):
    events = max(record["feed"], key=lambda span: len(span["events"]))["events"]
    events.append(events[-1])


def hide_saved_write(record):
    find_call(record, "lookup", lambda call: call["start"] - parse_time(call["body"]["executed_at"]) / 1e6 > 5)[
        "status"
    ] = 404


def find_record(record, condition):
    entries = [entry for entry in record["history"][0]["records"] if condition(entry)]
    return entries[len(entries) // 2]


def find_request(record, condition):
    requests = [request for connection in record["probe"] for request in connection["requests"] if condition(request)]
    return requests[len(requests) // 2]


def find_isolated_request(record):
    isolation = record["isolation"][0]
    return next(
        request
        for connection in record["probe"]
        if connection["replica"] in isolation["victims"] and isolation["start"] < connection["start"] < isolation["end"]
        for request in connection["requests"][2:]
    )


def lose_stored_write(record):
    write = find_answer(record, lambda call, write, answer: answer.get("result") == "insufficient_funds")[1]
    find_record(record, lambda entry: entry[0] == history.WRITE and entry[4] == write["id"])[4:] = [
        "marker",
        0,
        "ok",
        ["marker"],
    ]


def accept_request_in_recovery(record):
    del find_isolated_request(record)["refusal"]


def reply_in_recovery(record):
    request = find_isolated_request(record)
    request.update(replied_at=request["sent_at"] + 0.01, result=0, sequence=0, balance=0)


def change_single_reply(record):
    find_request(record, lambda request: "balance" in request)["balance"] += 1


def change_details(record):
    find_call(record, "payment", lambda call: "details" in call["body"])["body"]["details"]["debtor"]["name"] += "x"


def show_foreign_payment(record):
    call = find_call(record, "payment", lambda call: call["body"]["state"] == "settled")
    call["bank"] = min({1, 2, 3} - {call["body"]["debit_bank_id"], call["body"]["credit_bank_id"]})


def accept_expired_offer(record):
    call = next(
        call
        for call in record["action"]
        if call["action"] == "accept" and call["status"] == 409 and call["body"]["code"] == "payment_expired"
    )
    call.update(status=200, body={"state": "settled"})


def report_ended_transfer_as_queued(record):
    call, _, answer = find_answer(
        record,
        lambda call, write, answer: (
            answer.get("result") == "queued"
            and write["command"][8] < (call["end"] + 2) * 1e6
            and len(call["writes"]) == 1
        ),
    )
    record["writes"].append({**call, "start": call["start"] + 20, "end": call["end"] + 20})


def return_twice(record):
    find_call(record, "action", lambda call: call["action"] == "return" and call["body"]["is_repeat"])["body"][
        "payment"
    ]["id"] = "another id"


def settle_before_date(record):
    entries = record["history"][0]["records"]
    due = find_record(record, lambda entry: entry[0] == history.PAYMENT_DUE)
    for call in record["writes"]:
        for write in call["writes"]:
            if write["id"] == due[4] and write["command"][0] == "queue":
                write["command"][7] = due[2] + 1
    next(entry for entry in entries if entry[0] == history.WRITE and entry[4] == due[4])[7][7] = due[2] + 1


def settle_unfunded_transfer(record):
    find_record(record, lambda entry: entry[0] == history.PAYMENT_ENDED and entry[5] == "expired")[5] = "settled"


def lower_key_limits(record):
    for call in record["writes"]:
        if call["writes"][0]["command"][0] == "add_key" and call["writes"][0]["command"][3]:
            call["writes"][0]["command"][3] = [["pay", "answer", "administer"], 1]


def lower_daily_limits(record):
    for call in record["writes"]:
        if call["writes"][0]["command"][:3] == ["govern", "delegate", 9003]:
            call["writes"][0]["command"][5] = 1


def change_queued_total(record):
    find_call(record, "scheme")["body"]["positions"][0]["queued"] += "1"


def move_entry_to_another_day(record):
    find_call(record, "day")["body"]["accounts"][0]["credit_count"] += 1


def apply_mode_twice(record):
    call = find_call(record, "action", lambda call: call["action"] == "receiving")
    record["action"] = [other for other in record["action"] if other["action"] != "receiving" or other is call]


def list_offset_ends(record: Record) -> list[int]:
    """Returns the index of each record that follows an offsetting and is the link of a settlement."""
    entries = record["history"][0]["records"]
    return [
        index + 1
        for index, entry in enumerate(entries[:-2])
        if entry[0] == history.QUEUE_OFFSET
        and entries[index + 2][0] == history.PAYMENT_ENDED
        and entries[index + 2][5] == "settled"
    ]


def leave_funded_cycle(record: Record) -> None:
    entries, index = record["history"][0]["records"], list_offset_ends(record)[0]
    while entries[index][0] in (history.LINK, history.PAYMENT_ENDED):
        entries[index][0], index = UNUSED_TAG, index + 1


def omit_link(record: Record) -> None:
    find_record(record, lambda entry: entry[0] == history.LINK)[0] = UNUSED_TAG


def exit_successfully_for_queued(record: Record) -> None:
    call = find_answer(record, lambda call, write, answer: answer.get("result") == "queued" and call["status"] == 202)[
        0
    ]
    call.update(
        via=next(entry["config"] for entry in record["config"] if entry["bank"] == call["writes"][0]["bank"]), status=0
    )


def hide_end_from_cancellation(record: Record) -> None:
    keys = {
        entry[4]
        for entry in record["history"][0]["records"]
        if entry[0] == history.WRITE and entry[6] == "unknown_payment"
    }
    find_answer(record, lambda call, write, answer: write["id"] in keys and answer.get("result") == "already_settled")[
        2
    ]["result"] = "unknown_payment"


def change_end_time(record: Record) -> None:
    call = find_call(record, "lookup", lambda call: "ended_at" in call["body"])
    call["body"]["ended_at"] = call["body"]["created_at"]


def distrust_true_return(record: Record) -> None:
    next(event for event in record["final_feed"][1]["events"] if "original" in event)["original"]["is_verified"] = False


def change_mode_after_call(record: Record) -> None:
    call = find_call(record, "action", lambda call: call["action"] == "receiving")
    for other in record["action"]:
        if other["action"] == "receiving" and other["bank"] == call["bank"]:
            other.update(start=other["start"] - 10, end=other["start"] - 9.999, status=504)


def find_status(record: Record, status: str, reason: str = "") -> Entry:
    def is_selected(call: Entry, write: Entry, answer: Entry) -> bool:
        return "iso" in answer and (answer["iso"]["status"], answer["iso"]["reason"]) == (status, reason)

    found: Entry = find_answer(record, is_selected)[2]["iso"]
    return found


def confirm_rejected_message(record: Record) -> None:
    find_status(record, "RJCT", "AM04").update(status="ACSC", reason="")


def reject_settled_message(record: Record) -> None:
    find_status(record, "ACSC").update(status="RJCT", reason="AB05")


def confirm_conflicting_message(record: Record) -> None:
    find_status(record, "RJCT", "AM05").update(status="ACSC", reason="")


def change_reason_code(record: Record) -> None:
    find_status(record, "RJCT", "AM04")["reason"] = "AC04"


def change_clearing_reference(record: Record) -> None:
    find_status(record, "ACSC")["sequence"] += 1


def settle_after_deadline(record: Record) -> None:
    write = find_answer(record, lambda call, write, answer: answer.get("iso", {}).get("status") == "ACSC")[1]
    for call in record["writes"]:
        for other in call["writes"]:
            if other["id"] == write["id"]:
                other["command"][9] = write["first_at"] - 1


def find_iso_action(record: Record, action: str, status: str, reason: str = "") -> Entry:
    return next(
        call
        for call in record["iso_action"]
        if call["action"] == action
        and call["iso"]
        and (call["iso"]["status"], call["iso"]["reason"]) == (status, reason)
    )


def confirm_second_return_message(record: Record) -> None:
    call = find_iso_action(record, "return", "ACSC")
    record["iso_action"].append({**call, "fields": {**call["fields"], "id": "another id"}})


def act_on_contradicting_message(record: Record) -> None:
    find_iso_action(record, "recall", "RCVD")["fields"]["is_contradicting"] = True


def confirm_status_of_rejected_payment(record: Record) -> None:
    call = next(
        call
        for call in record["iso_action"]
        if call["action"] == "status"
        and (call["iso"] or {}).get("status") == "RJCT"
        and call["iso"]["reason"] != "AM05"
    )
    call["iso"].update(status="ACSC", reason="")


def find_messages(record: Record, message_type: str) -> list[Entry]:
    """Returns the messages of an early page that starts with message_type."""
    messages: list[Entry] = next(
        page["messages"]
        for page in record["inbox"]
        if page["messages"][:1] and page["messages"][0]["message_type"] == message_type
    )
    return messages


def omit_inbox_message(record: Record) -> None:
    del find_messages(record, "pacs.008")[0]


def change_inbox_amount(record: Record) -> None:
    find_messages(record, "camt.054")[0]["values"][1][0] += "1"


def name_another_payment_in_inbox(record: Record) -> None:
    find_messages(record, "pacs.008")[0]["identifiers"] = {"TxId": "TX-1"}


def deliver_offer_as_settled(record: Record) -> None:
    del next(message for page in record["inbox"] for message in page["messages"] if "answer_by" in message)["answer_by"]


def reply_from_observer(record: Record) -> None:
    connection = next(
        connection
        for connection in record["probe"]
        if connection["replica"] in ALL_REPLICAS and any("balance" in request for request in connection["requests"])
    )
    connection["replica"] = REPLICA_COUNT


def change_observer_history(record: Record) -> None:
    next(copy for copy in record["history_copy"] if copy["name"] == "observer")["digest"] = "another digest"


def keep_observer_behind(record: Record) -> None:
    record["observer_recovered"][0]["is_ready"] = False


def serve_removed_observer(record: Record) -> None:
    record["removed_observer"][0]["record_count"] = len(record["history"][0]["records"])


def find_lossy_reset(record: Record) -> Entry:
    return next(reset for reset in record["view_reset"] if reset["is_lossy"])


def drop_write_below_last_sequence(record: Record) -> None:
    find_lossy_reset(record)["plan"]["last_sequence"] += 10**6


def drop_surviving_state(record: Record) -> None:
    find_lossy_reset(record)["preserved_at"] += 60


def omit_dropped_suspension(record: Record) -> None:
    for entry in record["history"][0]["records"]:
        if entry[0] == history.RESTRICTED and entry[5] == "suspend_bank":
            entry[0] = UNUSED_TAG


def impose_proposal_twice(record: Record) -> None:
    entries = [entry for entry in record["history"][0]["records"] if entry[0] == history.RESTRICTED and entry[4]]
    entries[1][4] = entries[0][4]


def accept_dropped_cursor(record: Record) -> None:
    error = next(entry for entry in record["feed_error"] if "resume_cursor" in entry["body"])
    page = {
        "bank": error["bank"],
        "first_cursor": error["cursor"],
        "cursor": error["cursor"] + LABEL_UNIT,
        "events": [],
    }
    record["feed"].append(page)


def change_resume_cursor(record: Record) -> None:
    error = next(entry for entry in record["feed_error"] if "resume_cursor" in entry["body"])
    error["body"] = json.dumps({"resume_cursor": error["cursor"]})


def enact_proposal_from_before_loss(record: Record) -> None:
    created_at = int(find_lossy_reset(record)["preserved_at"] * 1e6)
    entries = record["history"][0]["records"]
    write = next(
        call["writes"][0]
        for call in record["writes"][::-1]
        if call["writes"][0]["command"][1:4:2] == ["set-suspended", False] and call["answers"][0].get("result") == "ok"
    )
    next(entry for entry in entries if entry[0] == history.WRITE and entry[4] == write["id"])[5] = created_at
    for call in record["writes"]:
        if call["writes"][0]["id"] == write["id"]:
            call["writes"][0]["at"] = created_at


def list_acceptances(record: Record, has_expiry: bool) -> list[Entry]:
    return [
        call
        for call in record["action"]
        if call["action"] == "accept" and ("expires_at" in call["fields"]) == has_expiry
    ]


def refuse_acceptance_with_right_expiry(record: Record) -> None:
    for call in list_acceptances(record, True):
        if call["status"] == 200:
            call.update(status=409, body={"code": "ambiguous_offer"})


def accept_offer_with_other_expiry(record: Record) -> None:
    for call in list_acceptances(record, True):
        call["fields"]["expires_at"] = format_time(parse_time(call["fields"]["expires_at"]) + 2)


def accept_by_id_after_loss(record: Record) -> None:
    reset_time = find_lossy_reset(record)["end"]
    for call in list_acceptances(record, True):
        if call["start"] > reset_time and call["status"] == 200:
            del call["fields"]["expires_at"]


CORRUPTIONS = [
    lose_transfer,
    pay_repeat_again,
    accept_conflict,
    reject_funded_hold,
    remove_consent,
    remove_approval,
    use_ended_key,
    serve_stale_read,
    change_balance,
    omit_statement_entry,
    repeat_feed_event,
    hide_saved_write,
    lose_stored_write,
    accept_request_in_recovery,
    reply_in_recovery,
    change_single_reply,
    change_details,
    show_foreign_payment,
    accept_expired_offer,
    report_ended_transfer_as_queued,
    return_twice,
    settle_before_date,
    settle_unfunded_transfer,
    lower_key_limits,
    lower_daily_limits,
    change_queued_total,
    move_entry_to_another_day,
    apply_mode_twice,
    leave_funded_cycle,
    omit_link,
    exit_successfully_for_queued,
    hide_end_from_cancellation,
    change_end_time,
    distrust_true_return,
    change_mode_after_call,
    confirm_rejected_message,
    reject_settled_message,
    confirm_conflicting_message,
    change_reason_code,
    change_clearing_reference,
    settle_after_deadline,
    confirm_second_return_message,
    act_on_contradicting_message,
    confirm_status_of_rejected_payment,
    omit_inbox_message,
    change_inbox_amount,
    name_another_payment_in_inbox,
    deliver_offer_as_settled,
    reply_from_observer,
    change_observer_history,
    keep_observer_behind,
    serve_removed_observer,
    drop_write_below_last_sequence,
    drop_surviving_state,
    omit_dropped_suspension,
    impose_proposal_twice,
    accept_dropped_cursor,
    change_resume_cursor,
    enact_proposal_from_before_loss,
    refuse_acceptance_with_right_expiry,
    accept_offer_with_other_expiry,
    accept_by_id_after_loss,
]
