"""Judges records by what the delay programs wrote down from their own wall and CPU clocks."""

import bisect
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.mpi.losses import Losses
from bench.product import Json

SCENARIOS = (
    "direct", "blocking", "any_source", "wildcard_order", "sendrecv", "nonblocking", "persistent",
    "probe", "cancelled", "late_receiver", "no_progress", "rooted", "subcommunicator",
    "intercommunicator", "started_collective", "threads", "regions", "cancelled_first",
    "get_status", "inactive", "busy_polls", "replace", "inter_root", "started_dup",
    "failed_wait", "full_queue")
FIRST_DELAYED, STEPS_APART = 40, 3
# A program reads its clock just before it calls MPI, so closer arrivals have no known order.
RESOLUTION_NS = 5_000
# Interrupts are on the CPU clock, so the witness cannot see them inside a call. These are the
# lengths of a usual one and of a rare one.
INTERRUPT_NS, LONG_INTERRUPT_NS = 100_000, 1_000_000
SWITCH_NS = 40_000


@dataclass(frozen=True)
class Step:
    """One in which a delay was injected. Lists are by rank."""

    generation: int
    slow: int
    delay_ns: int  # As long as it really was.
    made_up: bool  # The slow rank then waited for another, which it would have done anyway.
    excess_ns: int  # Over the usual step.
    behind_ns: list[int]  # From its clock reading before the sum to the latest.
    lost_in_sum_ns: list[int]
    sum_was_prompt: bool  # After the latest reading.
    most_lost_ns: list[int]  # Besides the delay.
    stall_ns: list[int]  # Its longest that surely came before it arrived.
    stolen_ns: list[int]  # The part of `most_lost_ns` that a hypervisor surely took.

    @property
    def indirect(self) -> bool:
        return self.behind_ns[self.slow] > 0

    @property
    def tolerated_ns(self) -> float:
        """The longest stall that leaves the delay the answer. One may hide behind the delay."""
        hidden = self.excess_ns <= 1.25 * self.delay_ns
        return (0.8 if hidden else 0.5) * self.delay_ns

    @property
    def delay_is_the_answer(self) -> bool:
        return not self.made_up and max(self.most_lost_ns) <= self.tolerated_ns

    @property
    def stolen(self) -> bool:
        """A hypervisor alone took enough for the delay not to be the answer."""
        return max(self.stolen_ns) > self.tolerated_ns

    @property
    def culprit(self) -> int | None:
        """Who really lost the time, unless two lost about as much. A stall must be the longer
        by more, since the delay may hide a part of it."""
        if self.delay_is_the_answer:
            return self.slow
        stalled = self.stall_ns.index(max(self.stall_ns))
        others_ns = self.delay_ns + sum(self.most_lost_ns) - self.most_lost_ns[stalled]
        return stalled if min(self.stall_ns[stalled], self.excess_ns) >= 2.5 * others_ns else None

    def last_is_right(self, record: Json) -> bool:
        """A rank can lose its core between its clock reading and its call."""
        return any(self.behind_ns[rank] <= RESOLUTION_NS + self.lost_in_sum_ns[rank]
                   for rank in record["last"])

    def last_is_wrong(self, record: Json) -> bool:
        """Not even an interrupt there explains it. A long one would have held up the sum. Nor does
        a lost core, with the little CPU time that it takes to leave one and come back."""
        return (not self.last_is_right(record) and self.sum_was_prompt
                and all(self.behind_ns[rank] > INTERRUPT_NS
                        and self.behind_ns[rank] > self.lost_in_sum_ns[rank] + SWITCH_NS
                        for rank in record["last"]))

    def cause_is_right(self, record: Json, op: str = "physics") -> bool:
        cause = record["cause"]
        return (bool(cause) and cause["kind"] != "unknown" and cause["node"] == self.culprit
                and (op in cause["op"] or not self.delay_is_the_answer))

    def cause_is_wrong(self, record: Json) -> bool:
        """The rank that is charged lost under half of that. A cause of all ranks sums runs of
        several, so each of them must have lost half of a run's share, and the step half of it."""
        cause = record["cause"]
        if not cause or cause["kind"] == "unknown":
            return False
        if (cause["scope"] == "all"
                and 2 * min(sum(self.most_lost_ns), self.excess_ns) >= cause["excess_ns"]
                and 2 * min(self.most_lost_ns) * min(cause["runs"], len(self.most_lost_ns))
                >= cause["excess_ns"]):
            return False
        lost_ns = self.most_lost_ns[cause["node"]] + self.delay_ns * (cause["node"] == self.slow)
        return bool(cause["excess_ns"] > max(2 * lost_ns, LONG_INTERRUPT_NS))


def steps_for(delays: int) -> int:
    return FIRST_DELAYED + STEPS_APART * delays


def delayed_steps(prefix: Path, ahead_ns: Sequence[int]) -> list[Step]:
    """`ahead_ns` says for each rank how far its clock is ahead of the machine's."""
    losses = [Losses(prefix, rank, ns) for rank, ns in enumerate(ahead_ns)]
    files = (Path(f"{prefix}.{rank}").read_text().splitlines() for rank in range(len(losses)))
    rows = [[line.split() for line in lines] for lines in zip(*files)]
    arrived, left = ([[int(row[column]) - ns for row, ns in zip(step, ahead_ns)] for step in rows]
                     for column in (0, 1))
    # The last rank entered each sum between these two times.
    earliest, latest = [max(step) for step in arrived], [min(step) for step in left]
    usual_ns = statistics.median_low(b - a for a, b in zip(earliest, earliest[1:]))
    sum_ns = statistics.median(b - a for a, b in zip(earliest, latest))
    steps = []
    for slow, own in enumerate(losses):
        for delay in own.delays:
            number = bisect.bisect_left(earliest, delay.to_ns)
            began_ns, ended_ns = earliest[number - 1], earliest[number]
            excess_ns = ended_ns - latest[number - 1] - usual_ns
            most_lost_ns = [one.most_ns(began_ns, latest[number]) for one in losses]
            # A stall inside a call can count as CPU time. It may then be any rank's.
            if excess_ns - delay.lost_ns - sum(most_lost_ns) > LONG_INTERRUPT_NS:
                most_lost_ns = [ns + excess_ns for ns in most_lost_ns]
            steps.append(Step(
                number, slow, delay.lost_ns, made_up=rows[number][slow][2] == "1",
                excess_ns=excess_ns,
                behind_ns=[ended_ns - ns for ns in arrived[number]],
                lost_in_sum_ns=[one.most_ns(ns, latest[number])
                                for one, ns in zip(losses, arrived[number])],
                sum_was_prompt=latest[number] - ended_ns <= 2 * sum_ns,
                most_lost_ns=most_lost_ns,
                stall_ns=[one.surely_ns(latest[number - 1], ns)
                          for one, ns in zip(losses, arrived[number])],
                stolen_ns=[one.stolen_ns(began_ns, latest[number]) for one in losses]))
    return sorted(steps, key=lambda step: step.generation)
