"""What lastin's own threads take from a job: time on its cores, and memory.

The time comes from the kernel's record of context switches, through `perf`, which needs root or
kernel.perf_event_paranoid below 1.
"""

import re
import subprocess
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

SWITCH = re.compile(r"\s*(.+?)\s+\[(\d+)\]\s+([\d.]+): PERF_RECORD_SWITCH_CPU_WIDE (IN|OUT)")
AGENT = "lastin-agent"
OWN_THREADS = "lastin", "signal-witness"

# The thread's name, the core, the time, and whether it got the core.
Switch = tuple[str, str, float, bool]


@dataclass(frozen=True)
class Hold:
    """Threads of lastin had one core, without a break."""

    begin_s: float
    end_s: float


@dataclass(frozen=True)
class CoreTime:
    by_thread: dict[str, float]  # Shares of one core. The launcher and collectors are `lastin`.
    any_core: float  # The share of the time in which some rank was kept from its core.
    holds_s: list[float]


def tracer(cores: str, trace: Path) -> list[object]:
    return ["perf", "record", "-q", "-e", "dummy", "--switch-events", "-C", cores, "-o", trace,
            "-k", "CLOCK_MONOTONIC", "-m", 2048, "--"]


def read_switches(trace: Path) -> list[Switch]:
    script = subprocess.run(["perf", "script", "-i", trace, "--show-switch-events", "-F",
                             "comm,cpu,time"], capture_output=True, text=True, check=True).stdout
    return [(name, core, float(at), way == "IN") for name, core, at, way in SWITCH.findall(script)]


def end_of_init_s(switches: list[Switch]) -> float:
    """The probes start their threads at the end of MPI_Init."""
    return next(at for name, _, at, _ in switches if name == "lastin-watchdog")


def core_time(switches: list[Switch], first_s: float, seconds: float) -> CoreTime:
    by_thread: Counter[str] = Counter()
    entered: dict[str, float] = {}
    holds: dict[str, list[Hold]] = {}
    after_ours: set[str] = set()
    for name, core, at, inward in switches:
        if inward:
            entered[core] = at
        elif not name.startswith(OWN_THREADS) or not 0 <= entered.get(core, 0) - first_s < seconds:
            after_ours.discard(core)
        else:
            by_thread[name] += round(1e9 * (at - entered[core]))
            begin_s = holds[core].pop().begin_s if core in after_ours else entered[core]
            holds.setdefault(core, []).append(Hold(begin_s, at))
            after_ours.add(core)
    ordered = sorted((hold for one in holds.values() for hold in one), key=lambda h: h.begin_s)
    covered_s = reached_s = 0.0
    for hold in ordered:
        covered_s += max(0, hold.end_s - max(hold.begin_s, reached_s))
        reached_s = max(reached_s, hold.end_s)
    return CoreTime({name: ns / 1e9 / seconds for name, ns in sorted(by_thread.items())},
                    covered_s / seconds, [hold.end_s - hold.begin_s for hold in ordered])


def processes_in(folder: Path) -> list[Path]:
    """Their folders under /proc."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # It has ended, or is another user's.
            if (process / "cwd").readlink() == folder:
                found.append(process)
    return found


def name_of(process: Path) -> str:
    with suppress(OSError):
        return (process / "comm").read_text().strip()
    return ""


def memory_bytes(folder: Path, program: str) -> int:
    """The proportional set sizes of the ranks that run in `folder`, and of their agent."""
    total = 0
    for process in processes_in(folder):
        if name_of(process) in (program[:15], AGENT):
            with suppress(OSError):
                total += sum(1024 * int(size) for size in re.findall(
                    r"^Pss: +(\d+)", (process / "smaps_rollup").read_text(), re.MULTILINE))
    return total
