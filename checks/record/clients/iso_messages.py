"""Builds and parses the ISO 20022 messages of the load."""

import uuid
from typing import Any
from xml.etree import ElementTree

from hashing import compute_hash
from network import Entry, format_amount, format_time, get_time_us, parse_amount

MESSAGE_NAMES = {"pacs.008": "pacs.008.001.08", "pacs.009": "pacs.009.001.08"}


def derive_text_id(text: str) -> str:
    """Returns the ledger's id for a `TxId` that is not a UUID."""
    digest = bytearray(compute_hash(b"heronfield/text-id", text.encode())[:16])
    digest[6], digest[8] = digest[6] & 0x0F | 0x80, digest[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(digest)))


def build_element(path: str, *children: object) -> str:
    content = "".join(map(str, children))
    for name in reversed(path.split("/")):
        content = f"<{name}>{content}</{name}>"
    return content


def build_document(message_name: str, root_name: str, *children: str) -> str:
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{message_name}"
    return f'<Document xmlns="{namespace}">{build_element(root_name, *children)}</Document>'


def build_agent(name: str, bank_id: int) -> str:
    return build_element(f"{name}/FinInstnId/ClrSysMmbId/MmbId", bank_id)


def build_account(name: str, account_id: int) -> str:
    scheme = build_element("SchmeNm/Prtry", "HERONFIELD")
    return build_element(f"{name}/Id/Othr", build_element("Id", account_id), scheme)


def build_amount(name: str, amount: int, currency: str) -> str:
    return f'<{name} Ccy="{currency}">{format_amount(amount, currency)}</{name}>'


def build_header(message_id: str, created_at: int, *children: str) -> str:
    identity = build_element("MsgId", message_id) + build_element("CreDtTm", format_time(created_at))
    return build_element("GrpHdr", identity, *children)


def build_settlement_header(message_id: str, created_at: int, transaction_count: int) -> str:
    method = build_element("SttlmInf/SttlmMtd", "CLRG")
    return build_header(message_id, created_at, build_element("NbOfTxs", transaction_count), method)


def build_summary(message_type: str, terms: list[Any], end_to_end_id: str, text: str) -> Entry:
    """Returns the details of a transaction as the JSON interfaces must show them."""
    summary: Entry = {"end_to_end_id": end_to_end_id, "remittance_information": [text]}
    for role, account_id in zip(("debtor", "creditor"), terms[:2], strict=True):
        summary[role] = {"account": str(account_id)}
        if message_type == "pacs.008":
            summary[role] |= {"name": f"{role} {end_to_end_id}", "agent_member_id": str(account_id // 1000)}
    return summary


def build_transaction(write: Entry) -> str:
    _, debit_id, credit_id, amount, currency, end_to_end_id, credit_bank_id, _, details, deadline = write["command"]
    text_id = write["iso"]["text_id"]
    identifier = build_element("TxId", text_id) if text_id else build_element("UETR", write["id"])
    children = [
        build_element("PmtId", build_element("EndToEndId", end_to_end_id), identifier),
        build_amount("IntrBkSttlmAmt", amount, currency),
    ]
    if deadline:
        date, time_of_day = format_time(deadline).split("T")
        children += [build_element("IntrBkSttlmDt", date), build_element("SttlmTmReq/RjctTm", time_of_day)]
    debit_account, credit_account = build_account("DbtrAcct", debit_id), build_account("CdtrAcct", credit_id)
    if write["iso"]["type"] == "pacs.008":
        children += [build_element("ChrgBr", "SLEV"), build_element("Dbtr/Nm", details["debtor"]["name"])]
        children += [debit_account, build_agent("DbtrAgt", write["bank"]), build_agent("CdtrAgt", credit_bank_id)]
        children += [build_element("Cdtr/Nm", details["creditor"]["name"]), credit_account]
    else:
        children += [build_agent("Dbtr", write["bank"]), debit_account]
        children += [build_agent("Cdtr", credit_bank_id), credit_account]
    return build_element("CdtTrfTxInf", *children, build_element("RmtInf/Ustrd", *details["remittance_information"]))


def build_payment_document(writes: list[Entry]) -> str:
    """All writes have the type, the message id and the date of the first."""
    message_type, message_id = writes[0]["iso"]["type"], writes[0]["iso"]["message_id"]
    root_name = "FIToFICstmrCdtTrf" if message_type == "pacs.008" else "FICdtTrf"
    header = build_settlement_header(message_id, writes[0]["at"], len(writes))
    return build_document(MESSAGE_NAMES[message_type], root_name, header, *map(build_transaction, writes))


def build_action_document(action: str, original: str, bank_ids: tuple[int, int], fields: Entry) -> str:
    """original has the elements that name the payment, and bank_ids are the paying and the credited bank."""
    message_id, created_at, (debit_bank_id, credit_bank_id) = uuid.uuid4().hex, get_time_us(), bank_ids
    reason, payer = build_element("Rsn/Cd", fields.get("reason")), build_agent("InstdAgt", debit_bank_id)
    if action == "status":
        header = build_header(message_id, created_at)
        return build_document("pacs.028.001.03", "FIToFIPmtStsReq", header, build_element("TxInf", original))
    if action in ("accept", "reject"):
        status = build_element("TxSts", "ACCP" if action == "accept" else "RJCT")
        entry = build_element(
            "TxInfAndSts", original, status, build_element("StsRsnInf", reason) * (action == "reject")
        )
        return build_document("pacs.002.001.10", "FIToFIPmtStsRpt", build_header(message_id, created_at, payer), entry)
    if action == "return":
        amount = build_amount("RtrdIntrBkSttlmAmt", parse_amount(fields["amount"]), fields["currency"])
        children = [build_element("RtrId", fields["id"]), original, amount, payer, build_element("RtrRsnInf", reason)]
        header = build_settlement_header(message_id, created_at, 1)
        return build_document("pacs.004.001.09", "PmtRtr", header, build_element("TxInf", *children))
    sender_id, receiver_id = bank_ids if action == "recall" else (credit_bank_id, debit_bank_id)
    parties = build_agent("Assgnr/Agt", sender_id) + build_agent("Assgne/Agt", receiver_id)
    date = build_element("CreDtTm", format_time(created_at))
    assignment = build_element("Assgnmt", build_element("Id", message_id), parties, date)
    if action == "recall":
        children = [build_element("CxlId", fields["id"]), original, build_element("CxlRsnInf", reason)]
        entry = build_element("Undrlyg/TxInf", *children)
        return build_document("camt.056.001.08", "FIToFIPmtCxlReq", assignment, entry)
    children = [build_element("CxlStsId", fields["id"]), original, build_element("CxlStsRsnInf", reason)]
    entry = build_element("CxlDtls/TxInfAndSts", *children)
    return build_document("camt.029.001.09", "RsltnOfInvstgtn", assignment, build_element("Sts/Conf", "RJCR"), entry)


def list_texts(element: ElementTree.Element, path: str) -> list[str]:
    """Returns the text of each descendant that path matches."""
    return [match.text or "" for match in element.findall(".//{*}" + path.replace("/", "/{*}"))]


def parse_statuses(report: str) -> list[Entry]:
    return [
        {
            "status": list_texts(entry, "TxSts")[0],
            "reason": "".join(list_texts(entry, "StsRsnInf/Rsn/Cd")),
            "text": "".join(list_texts(entry, "AddtlInf")),
            "sequence": int("".join(list_texts(entry, "ClrSysRef")) or 0),
        }
        for entry in ElementTree.fromstring(report).findall(".//{*}TxInfAndSts")
    ]


def summarize_message(message: Entry) -> Entry:
    """Replaces the XML of an inbox message with the elements that the checker compares."""
    root = ElementTree.fromstring(message.get("xml", "<Document/>"))
    paths = {
        "pacs.002": ["TxInfAndSts/TxSts", "StsRsnInf/Rsn/Cd"],
        "pacs.004": ["TxInf/RtrdIntrBkSttlmAmt", "RtrRsnInf/Rsn/Cd"],
        "camt.056": ["CxlRsnInf/Rsn/Cd"],
        "camt.029": ["CxlStsRsnInf/Rsn/Cd"],
        "camt.054": ["Ntfctn/Acct/Id/Othr/Id", "Ntry/Amt", "Ntry/CdtDbtInd"],
    }.get(message["message_type"], ["CdtTrfTxInf/IntrBkSttlmAmt", "CdtTrfTxInf/RmtInf/Ustrd"])
    summary = {name: value for name, value in message.items() if name != "xml"}
    prefix = "PmtId/" if message["message_type"] in MESSAGE_NAMES else "Orgnl"
    identifiers = {name: texts[0] for name in ("UETR", "TxId") if (texts := list_texts(root, prefix + name))}
    return {**summary, "identifiers": identifiers, "values": [list_texts(root, path) for path in paths]}
