"""Starts the built programs and reads what they print."""

import json
import os
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("LASTIN_BUILD", ROOT / "build")).resolve()
CORES = len(os.sched_getaffinity(0))


def program(name: str) -> Path:
    path = BUILD / "bin" / name
    if not path.exists():
        raise SystemExit(f"{path} is missing: run `make bench`, or set LASTIN_BUILD")
    return path


@contextmanager
def scratch() -> Iterator[Path]:
    """A folder beside the build, since /tmp may be memory, where syncing a store costs nothing."""
    with tempfile.TemporaryDirectory(prefix="bench-", dir=BUILD) as folder:
        yield Path(folder)


def write_workload(folder: Path, workload: Json) -> Path:
    path = folder / "workload.json"
    path.write_text(json.dumps(workload))
    return path


@contextmanager
def started(*command: object) -> Iterator["subprocess.Popen[str]"]:
    """The command, with its output piped. It must end well, and never outlives the block."""
    words = [str(word) for word in command]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
            status = process.wait()
        finally:
            process.terminate()
    if status != 0:
        raise SystemExit(f"exit status {status} from: {' '.join(words)}")


def json_lines(*command: object) -> Iterator[Json]:
    with started(*command) as process:
        assert process.stdout
        yield from map(json.loads, process.stdout)


def json_result(*command: object, meanwhile: Callable[[int], None] = lambda pid: None) -> Json:
    """The one object that a command prints, if any. Calls `meanwhile` four times a second."""
    with started(*command) as process:
        while True:
            try:
                output, _ = process.communicate(timeout=0.25)
                break
            except subprocess.TimeoutExpired:
                meanwhile(process.pid)
    result: Json = json.loads(output or "{}")
    return result


def replay(workload: Path, *flags: object,
           meanwhile: Callable[[int], None] = lambda pid: None) -> Json:
    return json_result(program("lastin"), "replay", workload, "--json", *flags, meanwhile=meanwhile)


def generations(barrier: str, *flags: object) -> Iterator[Json]:
    return json_lines(program("lastin"), "list", barrier, "--json", *flags)


def barrier_loop(nodes: int, count: int, store: Path, *flags: object,
                 profile: bool = True, transport: str = "auto") -> list[object]:
    """The command for `count` generations of the barrier `loop`."""
    return [program("lastin"), "run", "-n", nodes, "--store", store,
            "--profile", "on" if profile else "off", "--transport", transport,
            "--", program("barrier_loop"), "--generations", count, *flags]


def saved_count(store: Path) -> int:
    """Over all barriers of the store's newest run."""
    rows = json_lines(program("lastin"), "barriers", "--json", "--store", store)
    return sum(row["saved"] for row in rows)
