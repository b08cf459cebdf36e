"""Runs a program that uses own_clock.h on a full node, and judges causes by what it printed."""

import os
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from bench import product
from bench.mpi.jobs import Library
from bench.product import Json

VERDICTS = RIGHT, OUTDONE, UNKNOWN, WRONG = "Right", "Outdone", "Unknown", "Wrong"
# Losses below this are no rival to a delay of milliseconds.
CALM_NS = 1_000_000
# A shorter step without a label is printed only for the sake of the one before it.
SHORTEST_NS = 500_000


@dataclass(frozen=True)
class Step:
    label: str
    generation: int
    delayed: int
    last: int
    end_ns: int  # On CLOCK_MONOTONIC.
    length_ns: int
    lost_ns: list[int]  # Off its core, by rank.
    injected_ns: list[int]  # For how long the program's own delay or hog ran, by rank.
    queued_ns: list[int]  # The part of `lost_ns` in which another thread had the core.
    # These two are empty unless the program tells stolen time.
    sleeps: list[int]  # How often each rank slept or was stopped.
    off_core_ns: list[int]  # `lost_ns` without interrupts.
    # A stall between the program's clock reading and its call shows in the next step's `lost_ns`.
    next_lost_ns: list[int]
    margin_ns: int  # By how much `last` arrived after all others.
    record: Json
    # In the previous sum, by rank. So much of `lost_ns` may lie before the step.
    waited_ns: list[int]

    @property
    def calm(self) -> bool:
        return max(self.lost_ns) < CALM_NS

    @property
    def cause(self) -> Json:
        return self.record.get("cause") or {"kind": "unknown"}

    @property
    def late_ns(self) -> list[int]:
        """All that each rank lost, with the delay. A hog's time is in `lost_ns` already."""
        return [lost_ns + self.injected_ns[rank] * (rank == self.delayed)
                for rank, lost_ns in enumerate(self.lost_ns)]

    def verdict(self, culprit: int) -> str:
        """The culprit is outdone if the rank that is named did lose that much time, or by
        lastin if its own loss may have been over before the step began. Either is still a miss.
        Only the probe's look-up of the first sum takes lastin long with no rank seeing a loss."""
        cause = self.cause
        if cause["kind"] == "unknown":
            return UNKNOWN
        if cause["node"] == culprit:
            return RIGHT
        sure_ns = self.late_ns[culprit] - self.waited_ns[culprit]
        unseen_ns = max(CALM_NS, self.length_ns if self.generation == 1 else 0)
        if cause["kind"] == "profiler" and sure_ns < CALM_NS and cause["excess_ns"] <= unseen_ns:
            return OUTDONE
        late_ns = self.late_ns[cause["node"]] + self.next_lost_ns[cause["node"]]
        return OUTDONE if late_ns >= max(CALM_NS, cause["excess_ns"] / 2) else WRONG

    def unexplained_ns(self, work_ns: int) -> int:
        """It may be any rank's, since a stall of the machine can count as CPU time."""
        return max(0, self.length_ns - work_ns - max(self.late_ns))

    def names_a_healthy_rank(self, work_ns: int = 0) -> bool:
        """One that lost under half of what it is charged."""
        if self.cause["kind"] == "unknown":
            return False
        rank = self.cause["node"]
        unseen_ns = self.unexplained_ns(work_ns)
        # A rank that only waited comes just after the others. One that comes later than its own
        # losses explain had a stall on its CPU clock, which may have begun while another was late.
        if rank == self.last and min(unseen_ns, self.margin_ns - self.late_ns[rank]) >= CALM_NS:
            unseen_ns = self.length_ns - work_ns
        late_ns = self.late_ns[rank] + self.next_lost_ns[rank] + unseen_ns
        return bool(late_ns < self.cause["excess_ns"] / 2)

    def machine_ns(self, rank: int, work_ns: int) -> int:
        """What the rank may have lost to no thread at all: neither to lastin nor to a hog. In a
        short step that is only what its own clocks saw, since the rest may be the probe's."""
        unseen_ns = self.unexplained_ns(work_ns) if self.length_ns > SHORTEST_NS else 0
        return max(0, self.lost_ns[rank] - self.queued_ns[rank]) + unseen_ns

    @property
    def stolen(self) -> bool:
        """A hypervisor alone took enough from the others for the delay not to be the answer."""
        stolen_ns = sum(max(0, self.off_core_ns[rank] - self.queued_ns[rank])
                        for rank, sleeps in enumerate(self.sleeps)
                        if rank != self.delayed and sleeps == 0)
        return 2 * stolen_ns > self.late_ns[self.delayed]

    @property
    def all_slept(self) -> bool:
        return self.delayed >= 0 and all(self.sleeps)

    def culprit(self) -> int | None:
        """The rank that lost twice as much of this step as all others, and most of the step. If all
        slept, that is how the library waits in their call, and no loss. But then all of the step
        beside the delay may be anyone's."""
        late_ns = [min(one, self.length_ns) for one in self.late_ns]
        most_ns = max(late_ns)
        if most_ns >= 2 * (sum(late_ns) - most_ns) and 2 * most_ns > self.length_ns:
            return late_ns.index(most_ns)
        alone = self.all_slept and 3 * self.injected_ns[self.delayed] >= 2 * self.length_ns
        return self.delayed if alone else None

    def stalled(self, work_ns: int) -> int | None:
        """The rank that alone lost 1 ms or more, if the step was that much longer."""
        most_ns, next_ns = sorted(self.lost_ns, reverse=True)[:2]
        alone = min(most_ns, self.length_ns - work_ns) >= max(CALM_NS, 4 * next_ns)
        explained = self.length_ns - work_ns < 1.5 * most_ns
        return self.lost_ns.index(most_ns) if alone and explained else None


def cores_for(ranks: int) -> list[int]:
    """By rank."""
    return sorted(os.sched_getaffinity(0))[-ranks:]


def run(library: Library, ranks: int, transport: str, folder: Path, *program: object,
        tracer: Sequence[object] = (), shortest_ns: int = SHORTEST_NS) -> list[Step]:
    """The ranks, agents and collectors get as many cores as there are ranks. The store and what the
    program printed are left in `folder`."""
    cores = ",".join(map(str, cores_for(ranks)))
    words = [*tracer, "taskset", "-c", cores, product.program("lastin"), "mpi", "--",
             *library.launcher(), "-n", ranks, *program]
    # Open MPI 5 would carry some windows over TCP, even within a host. And each rank would print
    # that UCX cannot have a new window, which mpirun would take the ranks' cores to pass on.
    settings = {**os.environ, "LASTIN_TRANSPORT": transport, "OMPI_MCA_btl": "self,vader",
                "OMPI_MCA_osc": "^ucx,pt2pt"}
    printed = subprocess.run(list(map(str, words)), cwd=folder, env=settings, check=True,
                             stdout=subprocess.PIPE, text=True, timeout=600).stdout
    (folder / "witness.txt").write_text(printed)
    lines = {int(line.split()[1]): line.split() for line in printed.splitlines()}
    steps: list[Step] = []
    previous: Json = {"duration_ns": 0}
    for record in product.generations("world", "--store", folder / "lastin-data"):
        assert record["state"] == "saved", record
        line = lines.pop(record["generation"], None)
        if line and (line[0] != "-" or int(line[5]) > shortest_ns):
            generation, delayed, last, end_ns, length_ns, *columns, margin_ns = map(
                int, line[1:-ranks])
            lost_ns, injected_ns, queued_ns, sleeps, off_core_ns = (
                columns[at * ranks:][:ranks] for at in range(5))
            next_lost_ns = list(map(int, lines.get(generation + 1, [])[6:][:ranks])) or [0] * ranks
            # A stall between the program's clock reading and its call is in the generation before.
            early = record["duration_ns"] < length_ns / 2 < previous["duration_ns"]
            if early and steps and steps[-1].record is previous:
                both = [one + other for one, other in zip(steps[-1].lost_ns, lost_ns)]
                steps[-1] = replace(steps[-1], lost_ns=both)
            steps.append(Step(line[0], generation, delayed, last, end_ns, length_ns, lost_ns,
                              injected_ns, queued_ns, sleeps, off_core_ns, next_lost_ns,
                              margin_ns, previous if early else record,
                              list(map(int, line[-ranks:]))))
        previous = record
    assert not lines, "some steps have no record"
    return steps
