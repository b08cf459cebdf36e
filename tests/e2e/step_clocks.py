"""The witness of the programs that use step_clocks.h: who lost time in a step, by their own clocks.

A step is a rank's work and then a barrier. The delay is on the last rank, and on its second thread
if it has two.
"""

import statistics
from dataclasses import dataclass

from rates import Trial, Verdict

# Those that end within this of each other lost about as much.
TIE_NS = 1_000_000
# The program's marks and lastin's stamps are not at the same instants, nor their medians of the
# same runs, so the witness cannot tell whether a smaller charge is twice too much.
LEAST_CHARGE_NS = 250_000


@dataclass(frozen=True)
class Clocks:
    wall_ns: int
    cpu_ns: int

    def off_core_ns(self, since):
        return self.wall_ns - since.wall_ns - (self.cpu_ns - since.cpu_ns)


@dataclass(frozen=True)
class Marks:
    """Of one rank in one step."""

    arrived: Clocks
    left: Clocks
    first_ended: Clocks | None = None
    second_began: Clocks | None = None
    second_ended: Clocks | None = None

    @classmethod
    def parse(cls, line):
        numbers = list(map(int, line.split()))
        return cls(*(Clocks(*pair) for pair in zip(numbers[::2], numbers[1::2]) if any(pair)))


class Witness:
    """It has nothing to say of step 0, which begins within MPI_Init."""

    def __init__(self, folder, ranks):
        self.ranks = range(ranks)
        self.steps = list(zip(*(
            map(Marks.parse, (folder / f"clocks.{rank}").read_text().splitlines())
            for rank in self.ranks), strict=True))
        # The lower quartile, since the machine only ever adds to the work.
        self.usual_ns = statistics.quantiles(
            self.work_ns(step, rank) for step in range(1, len(self.steps))
            for rank in self.ranks)[0]

    def work_ns(self, step, rank):
        return self.steps[step][rank].arrived.wall_ns - self.steps[step - 1][rank].left.wall_ns

    def lost_in_barrier_ns(self, step, rank):
        """Its time off its core. A stall can also count as CPU time, and then shows only in that
        the rank left late though no other was off its core."""
        marks = self.steps[step]
        off_core_ns = [one.left.off_core_ns(since=one.arrived) for one in marks]
        own_ns = off_core_ns.pop(rank)
        late_ns = marks[rank].left.wall_ns - max(one.arrived.wall_ns for one in marks)
        return max(own_ns, late_ns - sum(off_core_ns))

    def lost_ns(self, step, rank):
        """With the barriers on both sides, since a call's ends lie between the marks."""
        return (max(0, self.work_ns(step, rank) - self.usual_ns)
                + self.lost_in_barrier_ns(step - 1, rank) + self.lost_in_barrier_ns(step, rank))

    def doubt(self, step, state):
        """Why the delay, which is spent in that state, is not the step's one answer, or None."""
        *others, delayed = self.steps[step]
        if any(one.arrived.wall_ns > delayed.arrived.wall_ns - TIE_NS for one in others):
            return "another rank was as late"
        if delayed.second_ended is None:
            return None
        ended, began = delayed.second_ended, delayed.second_began
        if delayed.first_ended.wall_ns > ended.wall_ns - TIE_NS:
            return "the first thread was as late"
        delay_ns = (ended.cpu_ns - began.cpu_ns if state == "running"
                    else ended.off_core_ns(since=began))
        if 2 * delay_ns < self.work_ns(step, self.ranks[-1]):
            return "the rank lost as much to the machine"
        return None

    def evidence(self, step, record):
        return {"step": step, "lost_ns": [self.lost_ns(step, rank) for rank in self.ranks],
                "causes": record["causes"], "marks": self.steps[step - 1:step + 1]}

    def wrong_answers(self, records):
        """Among all steps, delayed or not."""
        assert len(records) == len(self.steps)
        return [Trial(Verdict.WRONG, {"rank": rank, **self.evidence(step, records[step])})
                for step in range(1, len(records)) for rank in self.ranks
                if charged_ns(records[step], rank) > max(LEAST_CHARGE_NS,
                                                         2 * self.lost_ns(step, rank))]


def charged_ns(record, rank):
    return sum(cause["excess_ns"] for cause in record["causes"]
               if cause["node"] == rank and cause["scope"] == "node"
               and cause["kind"] not in ("profiler", "unknown"))
