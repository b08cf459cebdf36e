"""Works out from a workload file alone which injected delays a barrier had to wait for.

It covers workloads whose steps stand alone: one barrier of all nodes starts and ends each step,
and a node's ops follow one another. A step is then a fixed graph, and a delay is on the critical
path if the longest path through it is longer than the whole step would have been without it.
"""

import functools
import graphlib
from collections import defaultdict
from dataclasses import dataclass
from enum import Enum

from bench.product import Json

Task = tuple[str, int]  # An op on a node.


@dataclass(frozen=True)
class Delay:
    task: Task
    ns: int


class Place(Enum):
    CRITICAL = "on the critical path"
    OVERTAKEN = "on it by the file, but the truly last node did not wait for it"
    HIDDEN = "hidden by slack"
    DOUBTFUL = "too close to call"


@dataclass(frozen=True)
class Judgement:
    delay: Delay
    place: Place
    gain_ns: int  # How much longer the step is for it, at the least.


@dataclass(frozen=True)
class Paths:
    through_ns: dict[Task, int]  # The longest path from the step's start to its end, by each task.
    step_ns: int


class Unsupported(Exception):
    pass


class StepModel:
    def __init__(self, workload: Json, margin_ns: int) -> None:
        """`margin_ns` allows for what the file cannot tell, such as the time in messages."""
        if list(workload["barriers"].values()) != ["all"]:
            raise Unsupported("it needs exactly one barrier, of all nodes")
        [self.barrier] = workload["barriers"]
        self._margin_ns = margin_ns
        self._groups = {"all": (0, workload["nodes"] - 1), **workload.get("groups", {})}
        self._ops = {op["name"]: op for op in workload["ops"]}
        self.waits = {(name, node): self._waits_of(op, node)
                      for name, op in self._ops.items() for node in self._nodes_of(op)}
        self._waiters: dict[Task, list[Task]] = defaultdict(list)
        for task, waits in self.waits.items():
            for wait in waits:
                self._waiters[wait].append(task)
        self._order = list(graphlib.TopologicalSorter(self.waits).static_order())
        self._check_that_ops_follow_one_another()
        self._paths = functools.lru_cache(maxsize=32)(self._longest_paths)

        self._one_offs: dict[int, list[Delay]] = defaultdict(list)
        self._lasting: list[tuple[range, Delay]] = []
        for entry in workload.get("delays", []):
            if "us" not in entry:
                raise Unsupported("its delays need `us`")
            delay = Delay((entry["op"], entry["node"]), round(entry["us"] * 1000))
            if isinstance(entry["step"], int):
                self._one_offs[entry["step"]].append(delay)
            else:
                self._lasting.append((range(entry["step"][0], entry["step"][1] + 1), delay))

    def delays_in(self, step: int) -> list[Delay]:
        """One for each delayed task, the largest first."""
        sums: dict[Task, int] = defaultdict(int)
        lasting = [delay for steps, delay in self._lasting if step in steps]
        for delay in lasting + self._one_offs.get(step, []):
            sums[delay.task] += delay.ns
        return sorted((Delay(*item) for item in sums.items()), key=lambda delay: -delay.ns)

    def judge(self, delay: Delay, step: int, truly_last: int | None = None) -> Judgement:
        """A real machine adds stalls of its own. `truly_last` shows where those won."""
        others = frozenset(self.delays_in(step)) - {delay}
        quick, slow = self._paths(others, False), self._paths(others, True)
        gain_ns = quick.through_ns[delay.task] + delay.ns - slow.step_ns
        if gain_ns > self._margin_ns:
            waited = truly_last is None or any(
                node == truly_last for _, node in self.held_up_by(delay.task))
            return Judgement(delay, Place.CRITICAL if waited else Place.OVERTAKEN, gain_ns)
        hidden = slow.through_ns[delay.task] + delay.ns + self._margin_ns < quick.step_ns
        return Judgement(delay, Place.HIDDEN if hidden else Place.DOUBTFUL, 0)

    def held_up_by(self, task: Task) -> set[Task]:
        held, fresh = set(), {task}
        while fresh:
            held |= fresh
            fresh = {waiter for one in fresh for waiter in self._waiters[one]} - held
        return held

    def _nodes_of(self, op: Json) -> range:
        first, last = self._groups[op.get("on", "all")]
        return range(first, last + 1)

    def _waits_of(self, op: Json, node: int) -> list[Task]:
        if op.get("every", 1) != 1 or not op.get("after"):
            raise Unsupported(f"op {op['name']} does not keep to the barrier's steps")
        tasks = []
        for wait in op["after"]:
            if wait.get("lag", 0) != ("barrier" in wait):
                raise Unsupported(f"op {op['name']} waits across steps")
            if "offset" in wait:
                group = self._nodes_of(self._ops[wait["op"]])
                tasks.append((wait["op"], group[(node - group[0] + wait["offset"]) % len(group)]))
            elif "op" in wait:
                tasks.append((wait["op"], wait.get("node", node)))
        return tasks

    def _check_that_ops_follow_one_another(self) -> None:
        """Otherwise they could queue for a worker, or run on past the arrival."""
        latest: dict[int, Task] = {}
        for task in self._order:
            previous = latest.get(task[1])
            if previous and (previous not in self.waits[task]
                             or "arrive" in self._ops[previous[0]]):
                raise Unsupported(f"ops {previous[0]} and {task[0]} can overlap")
            latest[task[1]] = task

    def _longest_paths(self, delays: frozenset[Delay], full_jitter: bool) -> Paths:
        op_ns = {name: round(1000 * (op.get("us", 0) + full_jitter * op.get("jitter_us", 0)))
                 for name, op in self._ops.items()}
        length = {task: op_ns[task[0]] for task in self._order}
        for delay in delays:
            length[delay.task] += delay.ns
        end: dict[Task, int] = {}
        for task in self._order:
            end[task] = length[task] + max((end[wait] for wait in self.waits[task]), default=0)
        rest = dict.fromkeys(self._order, 0)
        for task in reversed(self._order):
            for wait in self.waits[task]:
                rest[wait] = max(rest[wait], length[task] + rest[task])
        return Paths({task: end[task] + rest[task] for task in self._order}, max(end.values()))
