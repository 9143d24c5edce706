"""Follows the feeds, so that a tick reads again only what they name. A story's last tick reads all of it."""

import json
from urllib.parse import quote

from .client import Client

FEEDS = ("changes", "resolutions", "outcomes", "alerts")


class News:
    def __init__(self) -> None:
        self._cursors = dict.fromkeys(FEEDS, "")

    async def read(self, client: Client) -> str:
        """The text of all items since the last call."""
        text = ""
        for feed in FEEDS:
            while True:
                page = await client.read(f"/v1/{feed}?limit=10000{self._cursors[feed]}")
                self._cursors[feed] = f"&after={quote(page['next'])}"
                if not page["items"]:
                    break
                text += json.dumps(page["items"])
        return text
