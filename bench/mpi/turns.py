"""Runs jobs in turns on the same cores, so that all see the same machine.

A machine's speed drifts by more than a profiler costs, and whole runs cannot tell the two apart.
Here all processes of one job are stopped while another has its turn. So work that a profiler has
put off is done in its own job's time. What it does by the wall clock, or about the stop itself, it
does more often than in a whole run, which can only overstate its cost.
"""

import os
import select
import signal
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

from bench.mpi import footprint

# A little longer than lastin's beat, so that each turn has its share of lastin's work.
TURN_S = 0.4
LONGEST_START_S = 120


@dataclass
class Job:
    process: "subprocess.Popen[str]"
    lines: list[str] = field(default_factory=list)
    printed_at: list[float] = field(default_factory=list)
    stops: list[tuple[float, float]] = field(default_factory=list)

    def listen(self) -> None:
        for line in self.process.stdout or ():
            self.printed_at.append(time.monotonic())
            self.lines.append(line)

    def ran_s(self, begin: float, end: float) -> float:
        return end - begin - sum(max(0, min(end, until) - max(begin, since))
                                 for since, until in self.stops)


def send(processes: Sequence[Path], number: signal.Signals) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(int(process.name), number)


def resume(folder: Path) -> None:
    send(footprint.processes_in(folder), signal.SIGCONT)


def run(commands: dict[Path, list[str]]) -> list[Job]:
    """Each command runs in its folder. The last that is left is not stopped any more."""
    jobs: dict[Path, Job] = {}
    stopped: dict[Path, tuple[float, list[Path]]] = {}
    waiting = list(commands)
    with ThreadPoolExecutor(len(commands)) as pool, ExitStack() as at_end:
        while waiting:
            folder = waiting.pop(0)
            if folder in jobs:
                since, processes = stopped[folder]
                jobs[folder].stops.append((since, time.monotonic()))
                send(processes[::-1], signal.SIGCONT)
            else:
                jobs[folder] = Job(subprocess.Popen(
                    commands[folder], cwd=folder, text=True, stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT))
                at_end.callback(jobs[folder].process.terminate)
                at_end.callback(resume, folder)
                pool.submit(jobs[folder].listen)
            job = jobs[folder]
            time.sleep(TURN_S if waiting else 0)
            if waiting and job.process.poll() is None:
                # lastin's first, so that they do not see the ranks stop.
                processes = sorted(footprint.processes_in(folder),
                                   key=lambda one: not footprint.name_of(one).startswith("lastin"))
                stopped[folder] = time.monotonic(), processes
                send(processes, signal.SIGSTOP)
                waiting.append(folder)
            elif job.process.wait() != 0:
                raise SystemExit(f"{folder.name} failed:\n{''.join(job.lines[-20:])}")
    return list(jobs.values())


@dataclass
class MarkedJob:
    folder: Path
    output: int
    printed: bytes = b""
    processes: list[Path] = field(default_factory=list)
    loop_s: float = 0

    def take_turn(self, mark: bytes, most_s: float) -> float:
        """Runs until it prints `mark`, or for so long. Returns how long that was."""
        send(self.processes, signal.SIGCONT)
        began = time.monotonic()
        while mark not in self.printed and (left_s := began + most_s - time.monotonic()) > 0:
            if select.select([self.output], [], [], left_s)[0]:
                if not (text := os.read(self.output, 1 << 16)):
                    raise SystemExit(f"{self.folder.name} ended before it printed {mark!r}:\n"
                                     + (self.folder / "errors").read_text())
                self.printed += text
        ran_s = time.monotonic() - began
        self.processes = self.processes or footprint.processes_in(self.folder)
        send(self.processes, signal.SIGSTOP)
        return ran_s


def between_marks(commands: dict[Path, list[str]], begin: bytes, end: bytes) -> list[float]:
    """The seconds that each job ran between printing the two. Unlike in run(), no job starts or
    ends while another is timed, so their loops meet the same noise."""
    jobs = []
    with ExitStack() as at_end:
        for folder, command in commands.items():
            process = at_end.enter_context(subprocess.Popen(
                command, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                stderr=at_end.enter_context((folder / "errors").open("w"))))
            at_end.callback(resume, folder)
            assert process.stdout
            jobs.append(MarkedJob(folder, process.stdout.fileno()))
            jobs[-1].take_turn(begin, LONGEST_START_S)
            if begin not in jobs[-1].printed:
                process.terminate()
                raise SystemExit(f"{folder.name} did not print {begin!r}")
        while running := [job for job in jobs if end not in job.printed]:
            for job in running:
                job.loop_s += job.take_turn(end, TURN_S)
    return [job.loop_s for job in jobs]
