"""A recorded history, indexed for the checks."""

import bisect
import itertools
import json
import math
import statistics
from collections import defaultdict
from typing import NamedTuple

SECOND = 10**9
STATUS_DUE_NS = 2 * SECOND  # From then on, `status` must name a missing node.
FINAL = ("saved", "dropped")
DOWN = {"kill", "power", "empty", "old", "flip", "pause", "cut", "cut_in", "cut_out"}
# Faults of an MPI run's agents, which its ranks must not feel. These pass,
AGENT_DELAYS = {"deaf", "pause_agent"}
# and these are for good.
AGENT_LOSSES = {"deafen", "kill_agent", "freeze_agent", "scribble"}
# What ends a run's recording.
FATAL = {"kill", "throw", "power", "silence", "time_limit"} | AGENT_LOSSES


class Answer(NamedTuple):
    """One generation as one reader got it. It held at some moment from `began` to `ended`."""

    key: tuple
    generation: int
    state: str
    began: int
    ended: int
    text: str
    how: str

    @property
    def record(self):
        return json.loads(self.text)

    def __str__(self):
        return f"{'/'.join(self.key)} {self.generation} ({self.how}, {clock(self.began)})"


def clock(ns):
    return f"at {ns / SECOND % 100_000:.3f}"


def lines(event):
    """The JSON lines that a command printed. A killed reader's last may be cut short."""
    whole = event["out"].splitlines()
    return whole[:-1] if event["status"] is None else whole


def rows(event):
    return [json.loads(line) for line in lines(event)]


def is_charged(cause):
    """Whether rankings put it on its node."""
    return cause["scope"] == "node" and cause["kind"] not in ("profiler", "unknown")


def usual_before(time, calm, count):
    """The median of the last `count` calm samples, or 0 if there is none. Each sample starts with
    its time and its length."""
    before = [sample[1] for sample in sorted(calm) if sample[0] <= time]
    return statistics.median(before[-count:] or [0])


def usual_around(time, calm, count):
    """A shared machine's load changes, so this takes the slower side. A slowdown that outlasts a
    fault is then its own control, so checks also set a wide limit against usual_before()."""
    after = [sample[1] for sample in sorted(calm) if sample[0] > time]
    return max(usual_before(time, calm, count), statistics.median(after[:count] or [0]))


class History:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        setup = {key: value for event in self.events["setup"] for key, value in event.items()}
        self.collectors = setup.get("collectors", 3)
        self.slack = setup.get("slack_ns", 0)  # How far two machines' clocks may disagree.
        self.slowness = setup.get("slowness", 1)
        self.quiet = setup.get("quiet", False)
        self.mpi_over_tcp = setup.get("mpi_over_tcp", False)

        self.launchers = defaultdict(list)
        for run in self.events["run"]:
            self.launchers[run["run"]].append(run)
        self.triggers = defaultdict(lambda: defaultdict(dict))  # key, generation, node
        for seen in self.events["trigger"]:
            self.triggers[seen["run"], seen["barrier"]][seen["generation"]][seen["node"]] = seen
        self.calls = defaultdict(list)  # An MPI run's key, rank
        for calls in sorted(self.events["calls"], key=lambda calls: calls["node"]):
            self.calls[calls["run"], calls["barrier"]].append(calls)
        self._first_left = {
            key: [min(filter(None, left), default=0) for left in zip(*(c["left"] for c in ranks))]
            for key, ranks in self.calls.items()}
        self.node_faults = [fault for fault in self.events["fault"] if "nodes" in fault]
        self.collector_faults = [fault for fault in self.events["fault"] if "collectors" in fault]
        for fault in self.collector_faults:
            fault["over"] = self._over(fault)

        self.answers, self.finals = [], defaultdict(dict)
        for read in self.events["read"]:
            read["key"] = key = read["run"], read["barrier"]
            read["answers"] = [
                Answer(key, row["generation"], row["state"], read["began"], at, text, read["how"])
                for text, row, at in zip(
                    lines(read), rows(read), read.get("times", itertools.repeat(read["ended"])))
            ]
            self.answers += read["answers"]
        # The fullest answer stands for each final generation. Another check compares the rest.
        for answer in sorted(self.answers, key=lambda answer: len(answer.text)):
            if answer.state in FINAL:
                self.finals[answer.key][answer.generation] = answer
        self._marks = self._index_marks()

    def _over(self, fault):
        """A collector counts again once `verify` is content and callers have connected anew."""
        if fault["kind"] == "snapshot":
            return fault["ended"]
        verified = [got["ended"] for got in self.events["verify"]
                    if got["status"] == 0 and got["began"] >= fault["ended"] - self.slack]
        silent = fault["kind"] in ("pause", "frozen", "slow") or fault["kind"].startswith("cut")
        return max(min(verified, default=math.inf), fault["ended"] + (4 if silent else 1) * SECOND)

    def _claims(self):
        """(key, time, end): by then, somebody had been told that all before `end` is final."""
        for answer in self.answers:
            if answer.state in FINAL:
                yield answer.key, answer.ended, answer.generation + 1
        for got in self.events["barriers"]:
            for row in rows(got):
                yield (row["run"], row["barrier"]), got["ended"], row["saved"] + row["dropped"]
        for told in self.events["final"]:
            yield (told["run"], told["barrier"]), told["ns"], told["end"]
        for run, launchers in self.launchers.items():
            if self.ended_well(run) and not any(launcher["files"] for launcher in launchers):
                ended = max(launcher["ended"] for launcher in launchers) + self.slack
                yield from ((key, ended, end) for key, end in self.lengths(run).items())

    def _index_marks(self):
        claims = defaultdict(list)
        for key, time, end in self._claims():
            claims[key].append((time, end))
        return {
            key: ([time for time, _ in marks], list(itertools.accumulate(
                (end for _, end in marks), max)))
            for key, marks in ((key, sorted(marks)) for key, marks in claims.items())
        }

    def final_before(self, key, time):
        """All generations below this were known to be saved or dropped before `time`."""
        times, ends = self._marks.get(key, ([], []))
        known = bisect.bisect_left(times, time)
        return ends[known - 1] if known else 0

    def lengths(self, run):
        """How many generations of each of the run's barriers the application saw triggered."""
        lengths = {key: max(seen) + 1 for key, seen in self.triggers.items() if key[0] == run}
        lengths |= {key: sum(map(bool, left))
                    for key, left in self._first_left.items() if key[0] == run}
        for truth in self.events["truth"]:
            if truth["run"] == run:
                key = run, truth["barrier"]
                lengths[key] = max(lengths.get(key, 0), truth["generation"] + 1)
        return lengths

    def deaths(self, run):
        return [fault for fault in self.node_faults
                if fault["run"] == run and fault["kind"] in FATAL]

    def holdups(self):
        """The faults that hold a barrier for a while."""
        return [fault for fault in self.node_faults
                if fault["kind"] not in FATAL | AGENT_DELAYS | {"lossy", "garble"}]

    def endings(self, run):
        """When each node called finish() or MPI_Finalize, and when that returned."""
        return ([event["ns"] for event in self.events[kind] if event["run"] == run]
                for kind in ("finishing", "finished"))

    def is_mpi(self, run):
        return (run, "world") in self.calls

    def main_key(self, run):
        return run, "world" if self.is_mpi(run) else "step"

    def ended_well(self, run):
        return not self.deaths(run)

    def triggered_at(self, key, generation):
        """No later than this, by any machine's clock. None if no witness saw it."""
        left = self._first_left.get(key, [])
        if 0 <= generation < len(left) and left[generation]:
            return left[generation] + self.slack
        seen = self.triggers.get(key, {}).get(generation)
        return min(node["ns"] for node in seen.values()) + self.slack if seen else None

    def drowns(self, key, generation, delay_ns):
        """Whether the steps before were so uneven, by the program's own clock, that the delay may
        be within the eight spreads that count as jitter."""
        times = [self.triggered_at(key, n) for n in range(max(0, generation - 300), generation)]
        steps = [b - a for a, b in zip(times, times[1:]) if a and b]
        usual = statistics.median(steps)
        return statistics.median(abs(step - usual) for step in steps) > delay_ns / 16

    def impaired(self, began, ended):
        """The collectors that may not have been whole at some time in the interval."""
        return {i for fault in self.collector_faults for i in fault["collectors"]
                if fault["began"] - self.slack <= ended and began <= fault["over"] + self.slack}

    def outages(self, kinds=DOWN):
        """The intervals in which two of three collectors surely could not be reached."""
        spans = [(i, fault["applied"] + self.slack, fault["undoing"] - self.slack)
                 for fault in self.collector_faults if fault["kind"] in kinds
                 for i in fault["collectors"]]
        both = {(max(a[1], b[1]), min(a[2], b[2]))
                for a, b in itertools.combinations(spans, 2) if a[0] != b[0]}
        return sorted(span for span in both if span[0] < span[1] and self.collectors == 3)

    def disturbed(self, run, began, ended):
        """Whether a node of the run was faulty in the interval, or only just back."""
        return any(
            fault["run"] == run and fault["began"] - self.slack <= ended
            and (began <= fault["ended"] + 4 * SECOND or fault in self.deaths(run))
            for fault in self.node_faults
        )

    def links_good_from(self, run, time):
        """When the bad links that had begun by `time` stop being an excuse."""
        ends = [fault["ended"] + 4 * SECOND if "run" in fault
                else fault["over"] + self.slack + SECOND
                for fault in self.events["fault"] if fault["kind"] == "lossy"
                and fault.get("run", run) == run and fault["began"] - self.slack <= time]
        return max(ends, default=0) + 1

    def elapsed(self, began, ended):
        """The time that lastin had, without that in which a recorder's machine stood still."""
        stalled = sum(max(0, min(ended, stall["ended"]) - max(began, stall["began"]))
                      for stall in self.events["stall"])
        return (ended - began - stalled) / self.slowness
