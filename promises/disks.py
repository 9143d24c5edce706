"""What can happen to the data folder of a stopped node."""

import shutil
from pathlib import Path

from machines import Stuck

LOG = "log/**/log_*"
EDGES = "graph/**/*.run"
FACTS = "graph/**/*.sst"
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


def corrupt(data: Path, pattern: str) -> None:
    """One bit flips in the middle of each file."""
    for file in _files(data, pattern):
        content = bytearray(file.read_bytes())
        content[len(content.rstrip(b"\0")) // 2] ^= 0x10
        file.write_bytes(content)


def _files(data: Path, pattern: str) -> list[Path]:
    files = [file for file in data.glob(pattern) if file.is_file() and file.stat().st_size]
    if not files:
        raise Stuck(f"{data} has no {pattern} to damage")
    return files
