"""What can happen to the data folder of a stopped node."""

import os
import shutil
from pathlib import Path

from machines import Stuck

LOG = "log/**/log_*"
EDGES = "graph/**/*.run"
FACTS = "graph/**/*.sst"
# The plain files of transfers, rows and alerts.
SEGMENTS = "graph/facts/*.facts"
PARCELS = "graph/edges/parcel-*"
CHECKPOINT = "graph/**/checkpoint*"
VOTE = "log/**/raft-meta"


def empty(data: Path) -> None:
    for entry in data.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        else:
            entry.unlink()


def copy(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    empty(target)
    shutil.copytree(source, target, dirs_exist_ok=True)


def tear(data: Path, pattern: str) -> None:
    """The newest file loses its last bytes."""
    file = max(_files(data, pattern), key=lambda file: file.stat().st_mtime)
    file.write_bytes(file.read_bytes().rstrip(b"\0")[:-11])


def corrupt(data: Path, pattern: str, at: int | None = None) -> None:
    """One bit flips in each file, at that offset or in the middle."""
    for file in _files(data, pattern):
        content = bytearray(file.read_bytes())
        middle = len(content.rstrip(b"\0")) // 2
        content[middle if at is None else min(at, middle)] ^= 0x10
        file.write_bytes(content)


def halve(data: Path, pattern: str) -> None:
    """Each file loses its second half."""
    for file in _files(data, pattern):
        os.truncate(file, file.stat().st_size // 2)


def delete(data: Path, pattern: str) -> None:
    for file in _files(data, pattern):
        file.unlink()


def _files(data: Path, pattern: str) -> list[Path]:
    files = [file for file in data.glob(pattern) if file.is_file() and file.stat().st_size]
    if not files:
        raise Stuck(f"{data} has no {pattern} to damage")
    return files
