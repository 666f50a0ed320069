"""Turns a write of the load into an HTTP request or a command line."""

import json

from network import format_amount, format_time


def format_terms(terms):
    debit, credit, amount, currency = terms[:4]
    return {
        "debit_account": str(debit),
        "credit_account": str(credit),
        "amount": format_amount(amount, currency),
        "currency": currency,
    }


def format_legs(legs):
    return [{**format_terms(leg), **({"hold_id": leg[4]} if leg[4] else {})} for leg in legs]


def build_http_request(write):
    """A write is {bank, id, at, command}; command is a list that starts with its name."""
    name, *fields = write["command"]
    identity = {"id": write["id"], "created_at": format_time(write["at"])}
    if name == "transfer":
        return "/v1/transfers", {**identity, **format_terms(fields), "reference": fields[4]}
    if name == "payment":
        details = {"details": fields[7]} if fields[7] else {}
        return "/v1/payments", {
            **identity,
            **format_terms(fields),
            "reference": fields[4],
            "credit_bank_id": fields[5],
            "timeout_seconds": fields[6],
            **details,
        }
    if name == "queue":
        start = {"not_before": format_time(fields[6])} if fields[6] else {}
        return "/v1/transfers", {
            **identity,
            **format_terms(fields),
            "reference": fields[4],
            "is_urgent": fields[5],
            "queue_until": format_time(fields[7]),
            **start,
        }
    if name == "cancel":
        return f"/v1/queue/{fields[0]}/cancel", identity
    if name == "priority":
        return f"/v1/queue/{fields[0]}/priority", {**identity, "is_urgent": fields[1]}
    if name == "restrict":
        return "/v1/scheme/restrictions", {**identity, "bank_id": fields[0], "movements": fields[1]}
    if name in ("fund", "defund"):
        return "/v1/scheme/fundings", {
            **identity,
            "action": name,
            "account_id": str(fields[0]),
            "amount": format_amount(*fields[1:3]),
            "currency": fields[2],
            "reference": fields[3],
        }
    if name == "hold":
        consent = {"group_legs": format_legs(fields[6])} if fields[6] else {}
        return "/v1/holds", {
            **identity,
            "transfer": {**format_terms(fields), "reference": fields[4]},
            "timeout_seconds": fields[5],
            **consent,
        }
    if name == "post":
        amount = (
            {}
            if fields[1] is None
            else {"amount": format_amount(fields[1], write["currency"]), "currency": write["currency"]}
        )
        return f"/v1/holds/{fields[0]}/post", {**identity, **amount, "reference": fields[2]}
    if name == "void":
        return f"/v1/holds/{fields[0]}/void", identity
    if name == "group":
        return "/v1/groups", {**identity, "legs": format_legs(fields[0]), "reference": fields[1]}
    if name == "open":
        return "/v1/accounts", {**identity, "account_id": str(fields[0]), "currency": fields[1]}
    if name == "blocks":
        return f"/v1/accounts/{fields[0]}/blocks", {
            **identity,
            "is_debit_blocked": fields[1],
            "is_credit_blocked": fields[2],
        }
    if name == "close":
        return f"/v1/accounts/{fields[0]}/close", identity
    if name == "add_key":
        roles, max_amount = fields[2] or (None, None)
        limit = {"max_amount": {"amount": format_amount(max_amount, "EUR"), "currency": "EUR"}} if max_amount else {}
        return f"/v1/keys/{fields[0]}/add", {
            **identity,
            "proof": fields[1],
            **({"roles": roles} if roles else {}),
            **limit,
        }
    if name == "retire_key":
        return f"/v1/keys/{fields[0]}/retire", {**identity, "overlap_seconds": fields[1]}
    documents = [json.load(open(path)) for path in write["files"]]
    return "/v1/governance", {"proposal": documents[0], "approvals": documents[1:]}


def build_arguments(write):
    """Returns the command line of a write, or None if the load sends it only through gateways."""
    name, *fields = write["command"]
    identity = ["--id", write["id"], "--created-at", format_time(write["at"])]
    if name in ("transfer", "hold", "queue") and not (name == "hold" and fields[6]):
        terms = [
            "--from",
            fields[0],
            "--to",
            fields[1],
            "--amount",
            format_amount(fields[2], fields[3]),
            "--currency",
            fields[3],
            "--reference",
            fields[4],
        ]
        if name == "queue":
            terms += [
                "--queue-until",
                format_time(fields[7]),
                *["--urgent"] * fields[5],
                *(["--not-before", format_time(fields[6])] if fields[6] else []),
            ]
        return (
            ["transfer", *terms, *identity]
            if name != "hold"
            else ["hold", "create", *terms, "--expires-in", fields[5], *identity]
        )
    if name == "post":
        currency = write["currency"]
        amount = [] if fields[1] is None else ["--amount", format_amount(fields[1], currency), "--currency", currency]
        return ["hold", "post", fields[0], *amount, "--reference", fields[2], *identity]
    if name == "void":
        return ["hold", "void", fields[0], *identity]
    if name == "cancel":
        return ["queue", "cancel", fields[0], *identity]
    if name == "open":
        return ["account", "open", fields[0], "--currency", fields[1], *identity]
    if name == "close":
        return ["account", "close", fields[0], *identity]
    return ["governance", "submit", *write["files"]] if name == "govern" else None
