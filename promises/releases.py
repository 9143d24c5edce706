"""The promises about timeouts whose checks end late. No story releases or rejects anything itself."""

import json
from collections import Counter
from collections.abc import Iterator

from history import History
from record import Json


def _releases(history: History) -> list[Json]:
    return [item for item in history.resolutions.items if item["id"].startswith(history.record.prefix)]


def only_clean_timeouts_are_released_and_once(history: History) -> Iterator[str]:
    """Another check holds the alerts to the judge."""
    stopped = {alert["transfer"] for alert in history.alerts if alert["strength"] == "strong"}
    yield from history.resolutions.clashes
    for id, count in Counter(release["id"] for release in _releases(history)).items():
        if count > 1 or id in stopped or "timeout" not in history.rows.get(id, {}).get("reasons", ()):
            yield f"{id} was released {count} times, with the row {history.rows.get(id)}"


def every_undisputed_timeout_is_released(history: History) -> Iterator[str]:
    """A strong alert that cites it disputes it, as may any flag that was ever sent for one of its accounts."""
    strong = [alert for alert in history.alerts if alert["strength"] == "strong"]
    passed = {id for alert in strong for id in (alert["transfer"], *alert["transfers"])}
    passed |= {release["id"] for release in _releases(history)}
    flags = (call.sent for call in history.record.calls if call.path == "/v1/flags")
    flagged = {json.loads(line)["subject"] for sent in flags for line in sent.splitlines()}
    for id, row in history.rows.items():
        if "timeout" in row["reasons"] and id not in passed and (sent := history.content(id)):
            if not {sent["payer"], sent["payee"]} & flagged:
                yield f"{row} still waits"
