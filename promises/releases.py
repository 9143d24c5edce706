"""The promises about timeouts whose checks end late."""

import json
from collections import Counter
from collections.abc import Iterator

from history import History
from record import DESK, Json

LATE_CHECK = "late_check"


def stops(alert: Json) -> bool:
    return alert["strength"] == "strong" and not alert.get("watched")


def _releases(history: History) -> list[Json]:
    """All resolutions but the desk's."""
    own = (item for item in history.resolutions.items if item["id"].startswith(history.record.prefix))
    return [item for item in own if not item.get("by", "").endswith(DESK)]


def only_clean_timeouts_are_released_and_once(history: History) -> Iterator[str]:
    """Another check holds the alerts to the judge."""
    stopped = {alert["transfer"] for alert in history.alerts if stops(alert) and alert["kind"] != "report"}
    yield from history.resolutions.clashes
    for id, count in Counter(release["id"] for release in _releases(history)).items():
        if count > 1 or id in stopped or "timeout" not in history.rows.get(id, {}).get("reasons", ()):
            yield f"{id} was released {count} times, with the row {history.rows.get(id)}"


def every_undisputed_timeout_is_released(history: History) -> Iterator[str]:
    """A strong alert that cites it disputes it, unless only watched. So may a confirmation, or any flag."""
    confirmed = {case for (_, case), calls in history.actions.items() if '"confirm"' in calls[0].sent}
    strong = [alert for alert in history.alerts if stops(alert) or alert.get("case") in confirmed]
    passed = {id for alert in strong for id in (alert["transfer"], *alert["transfers"])}
    passed |= {release["id"] for release in history.resolutions.items}
    flags = (call.sent for call in history.record.calls if call.path == "/v1/flags")
    flagged = {json.loads(line)["subject"] for sent in flags for line in sent.splitlines()}
    # The accounts of its own alerts count as its accounts, be they watched or weak.
    passed |= {a["transfer"] for a in history.alerts if {*a["accounts"]} & flagged}
    for id, row in history.rows.items():
        if "timeout" in row["reasons"] and id not in passed and (sent := history.content(id)):
            if not {sent["payer"], sent["payee"]} & flagged:
                yield f"{row} still waits"
