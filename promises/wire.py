"""HTTP/1.1 to a cluster's nodes. Nothing is retried here, and every exchange is recorded."""

import asyncio
import copy
import json
import ssl
import time
from collections.abc import Callable
from pathlib import Path

from record import NO_REPLY, NOT_SENT, Call

CONNECT_SECONDS = 3
REPLY_SECONDS = 15
IDLE_CONNECTIONS = 512

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Target:
    """The addresses and credentials in a cluster's folder."""

    def __init__(self, folder: Path) -> None:
        settings = json.loads((folder / "cluster.json").read_text())["settings"]
        self.addresses: list[tuple[str, int]] = [(m["host"], m["port"]) for m in settings["cluster"]["members"]]
        self.token = (folder / "admin.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=folder / "authority.pem") if settings["tls"] else None


class Wire:
    def __init__(self, target: Target, record: Callable[[Call], None]) -> None:
        self.nodes = range(len(target.addresses))
        self._target = target
        self._record = record
        self._idle: list[list[Connection]] = [[] for _ in self.nodes]
        self.sender, self._token = "", target.token
        self._headers = ""

    def signed(self, sender: str, token: str, headers: str = "") -> "Wire":
        """Calls with another token, over the same connections."""
        wire = copy.copy(self)
        wire.sender, wire._token, wire._headers = sender, token, headers
        return wire

    async def call(
        self,
        node: int,
        path: str,
        body: str = "",
        patience: float = REPLY_SECONDS,
        method: str = "",
        after: int | None = None,
    ) -> Call:
        """A body makes it a POST, and a final newline NDJSON. The connection is dropped when patience runs out."""
        began, status, reply, connection = time.monotonic(), NOT_SENT, "", None
        headers: dict[str, str] = {}
        try:
            connection = self._reuse(node) or await self.connect(node)
            began, status = time.monotonic(), NO_REPLY
            connection[1].write(self.request(node, path, body, method, after))
            async with asyncio.timeout(patience):
                status, reply, headers = await _read_reply(connection[0])
        except (OSError, EOFError) as error:
            reply = repr(error)
        finally:
            retry_after, told = headers.get("retry-after", ""), int(headers.get("ringwatch-position", 0))
            call = Call(node, path, body, began, time.monotonic(), status, reply, self.sender, retry_after, told)
            self._record(call)
            if connection and status > 0 and len(self._idle[node]) < IDLE_CONNECTIONS:
                self._idle[node].append(connection)
            elif connection:
                connection[1].transport.abort()
        return call

    async def connect(self, node: int) -> Connection:
        async with asyncio.timeout(CONNECT_SECONDS):
            return await asyncio.open_connection(*self._target.addresses[node], ssl=self._target.tls)

    def request(self, node: int, path: str, body: str = "", method: str = "", after: int | None = None) -> bytes:
        host, port = self._target.addresses[node]
        head = f"{method or ('POST' if body else 'GET')} {path} HTTP/1.1\r\nHost: {host}:{port}\r\n"
        head += f"Authorization: Bearer {self._token}\r\n{self._headers}"
        if after is not None:
            head += f"Ringwatch-Position: {after}\r\n"
        if body:
            form = "xml" if body.startswith("<") else "x-ndjson" if body.endswith("\n") else "json"
            head += f"Content-Type: application/{form}\r\nContent-Length: {len(body.encode())}\r\n"
        return f"{head}\r\n{body}".encode()

    def close(self) -> None:
        for idle in self._idle:
            while idle:
                idle.pop()[1].transport.abort()

    def _reuse(self, node: int) -> Connection | None:
        while self._idle[node]:
            reader, writer = self._idle[node].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        return None


async def _read_reply(reader: asyncio.StreamReader) -> tuple[int, str, dict[str, str]]:
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines)
    if headers.get("transfer-encoding") == "chunked":
        body = b""
        while size := int(await reader.readuntil(b"\r\n"), 16):
            body += (await reader.readexactly(size + 2))[:-2]
        await reader.readexactly(2)
    else:
        body = await reader.readexactly(int(headers.get("content-length", 0)))
    return int(first.split()[1]), body.decode(), headers
