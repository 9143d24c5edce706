"""Turns a step into calls of the API."""

import json

from record import Json

from .client import Answer
from .money import returns_of
from .steps import ADMINS, ANSWERS, BANKS, BULK, FLAGS, ROOT, Step, sort_of
from .story import Page, Request, Story


def page_path(story: Story, step: Step, subject: str, request: Request | None) -> str:
    id = story.id(subject)
    if request:
        return f"/v1/approvals/{request.id}"
    if step.verb == "row" or step.how.get("via") == "flags":
        return "/v1/committed"
    if step.how.get("via") == "preview":
        return f"/v1/cases/{id}/transfers?action={BULK.get(step.verb, 'release')}"
    sort = sort_of(subject)
    return f"/v1/neighbours?kind=account&id={id}" if sort == "account" else f"/v1/{sort}s/{id}/file"


async def send(story: Story, step: Step, subject: str, request: Request | None, page: Page, tick: int) -> Answer:
    if step.verb == "ghost":
        return await _use_a_bank_without_a_token(story, step, tick)
    path, body = _call(story, step, subject, request, page, story.why(step, tick))
    position = page.position if path in ("/v1/flags", "/v1/accounts") else None
    return await story.client.call(step.who, path, body, position, switch=step.how.get("switch", False))


def _call(
    story: Story, step: Step, subject: str, request: Request | None, page: Page, why: str
) -> tuple[str, Json | str]:
    id, how = story.id(subject, step.who), step.how
    seen = {"seen": page.body["seen"]} if "seen" in page.body else {}
    match step.verb:
        case "pay":
            ends = {end: story.id(how[end]) for end in ("payer", "payee")}
            return "/v1/transfers", {"id": id, "amount": str(how["amount"])} | ends
        case "report" if step.who in BANKS and step.who != story.payments[subject].bank:
            paying = story.client.name(story.payments[subject].bank)
            return f"/v1/transfers/{story.prefix}{subject}/report?of={paying}", {"why": why}
        case "report":
            return f"/v1/transfers/{id}/report", {"why": why}
        case "open_case":
            return f"/v1/transfers/{id}/case", {"kind": how["kind"], "why": why}
        case "outcome":
            return _outcome(id, how, story.payments[subject].outcomes.whole)
        case "row":
            return "/v1/accounts", {"account": id} | row_of(story, step)
        case verb if verb in ANSWERS and request:
            return f"/v1/approvals/{request.id}", {"approve": verb == "approve"} | seen
        case verb if verb in BULK:
            return f"/v1/cases/{id}/transfers", {"action": BULK[verb], "why": why} | seen
        case verb if how.get("via") == "flags":
            flag, wanted = FLAGS[verb]
            return "/v1/flags", {"subject": id, "flag": flag} | ({} if wanted else {"remove": True})
    body = {"action": step.verb, "why": why} | seen
    body |= {"resolve": True} if how.get("resolve") else {}
    body |= {"flag_mule": story.id(how["flag"])} if "flag" in how else {}
    body |= {} if page.despite is None else {"despite": page.despite}
    return f"/v1/{sort_of(subject)}s/{id}/actions", body


def row_of(story: Story, step: Step) -> Json:
    forms = {"bank": story.client.name("{}"), "customer": story.id(step.on) + "{}", "country": "{}"}
    return {key: forms[key].format(value) for key, value in step.how.items()}


def _outcome(id: str, how: Json, whole: int) -> tuple[str, Json | str]:
    if how.get("via") == "pacs.004":
        return "/v1/outcomes", _pacs004(id, how, whole)
    body: Json = {key: how[key] for key in ("outcome", "id") if key in how}
    body |= {"amount": str(whole * how["quarters"] // 4)} if "quarters" in how else {}
    if how.get("via") == "ndjson":
        return "/v1/outcomes", json.dumps(body | {"transfer": id}) + "\n"
    return f"/v1/transfers/{id}/outcome", body


def _pacs004(id: str, how: Json, whole: int) -> str:
    """Two returns in one message have no ids of their own."""
    returns = "".join(
        f"<TxInf>{'' if how.get('twice') else f'<RtrId>{name}</RtrId>'}<OrgnlTxId>{id}</OrgnlTxId>"
        f'<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>'
        + (f'<ChrgsInf><Amt Ccy="EUR">{charges}</Amt></ChrgsInf>' if charges else "")
        + "</TxInf>"
        for name, (amount, charges) in returns_of(how, whole).items()
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>'
        f"<GrpHdr><MsgId>{id.split(':')[-1]}{how['id']}</MsgId></GrpHdr>{returns}</PmtRtr></Document>"
    )


async def _use_a_bank_without_a_token(story: Story, step: Step, tick: int) -> Answer:
    """Its token may have been asked for, and declined or withdrawn. The answer is that of the use."""
    client, ghost = story.client, f"ghost{story.prefix.lower()}{tick}x"
    if step.how["token"] != "never":
        asked = await client.call(step.who, "/v1/tokens", {"name": client.name(ghost), "role": "bank"})
        if asked.status != 202:
            return asked._replace(status=0)
        if step.how["token"] != "asked for":
            other = next(admin for admin in ADMINS if (admin == step.who) == (step.how["token"] == "withdrawn"))
            await client.call(other, f"/v1/approvals/{asked.body['id']}", {"approve": False})
    if step.how["via"] == "switch":
        transfer = {"id": "G", "payer": f"{ghost}a", "payee": f"{ghost}b", "amount": "1"}
        return await client.call(ghost, "/v1/transfers", transfer, switch=True)
    rules = await client.call(ROOT, "/v1/rules")
    banks = rules.body["banks"] | {client.name(ghost): {"actions": {"ring": "review"}}}
    return await client.call(step.who, "/v1/rules", {"banks": banks}, rules.position)
