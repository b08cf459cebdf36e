"""A witness of the machine itself: when a hypervisor withheld a core, by the kernel's account."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

LOOK_EVERY_S = 0.1
# The kernel counts in hundredths, so one may be many short stalls.
SHORTEST_S = 0.015


@dataclass(frozen=True)
class Core:
    """Since the machine started."""

    busy_s: float
    stolen_s: float


@dataclass(frozen=True)
class Stall:
    ended: str
    core: int | None  # None if it was the watching thread that woke late, for whatever reason.
    length_s: float

    def __str__(self) -> str:
        what = "a sleeper woke late by" if self.core is None else f"core {self.core} was stolen for"
        return f"{self.ended} {what} {1000 * self.length_s:.0f} ms"


def read_cores() -> dict[int, Core]:
    """Those that this process may use."""
    lines = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    cores = {}
    for core in os.sched_getaffinity(0):
        user, nice, system, _, _, irq, softirq, steal = (
            int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in lines[f"cpu{core}"].split()[:8])
        cores[core] = Core(user + nice + system + irq + softirq, steal)
    return cores


@contextlib.contextmanager
def watching() -> Iterator[list[Stall]]:
    """The list is whole once the block is left."""
    stalls: list[Stall] = []
    over = threading.Event()

    def watch(before: dict[int, Core]) -> None:
        last_look = False
        while not last_look:
            due = time.monotonic() + LOOK_EVERY_S
            last_look = over.wait(LOOK_EVERY_S)
            ended, now = time.strftime("%T"), read_cores()
            seen = [Stall(ended, None, time.monotonic() - due)]
            seen += [Stall(ended, core, now[core].stolen_s - before[core].stolen_s) for core in now]
            stalls.extend(stall for stall in seen if stall.length_s > SHORTEST_S)
            before = now

    watcher = threading.Thread(target=watch, args=[read_cores()])
    watcher.start()
    try:
        yield stalls
    finally:
        over.set()
        watcher.join()
