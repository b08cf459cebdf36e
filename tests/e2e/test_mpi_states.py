"""What a late op was doing: its thread's state, its stack, and the thread that it waited for."""

import contextlib
import functools
import subprocess
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from conftest import Lastin
from rates import RATE_95, SANITIZER, Trial, Verdict, check_no_wrong_answer, check_rate, require
from step_clocks import Witness

from bench.mpi import jobs
from mpi_programs import RANKS, each_library, record, sanitizer_options, saved  # noqa: F401
from perf_sites import each_site, site  # noqa: F401

FIRST_DELAY = 20
PYTHON = "/usr/bin/python3", jobs.PROGRAMS / "states.py"


@dataclass(frozen=True)
class Delays:
    count: int
    length_ms: int
    every: int  # In steps.

    @property
    def steps(self):
        return range(FIRST_DELAY, FIRST_DELAY + self.count * self.every, self.every)


# One job is enough even with a miss, and no stall of 15 ms reaches from one delay to the next.
# A sanitizer's build is not held to the rate.
DELAYS = Delays(20, 12, every=5) if SANITIZER else Delays(125, 12, every=17)


class Job:
    """A recorded run with no wrong answer. Its store and its witness stay in a folder of theirs."""

    def __init__(self, lastin, command, delays, *more, library=jobs.OPENMPI, ranks=2):
        self.folder = Path(tempfile.mkdtemp(prefix="job-", dir=lastin.folder))
        self.delays = delays
        with contextlib.closing(Lastin(self.folder)) as own:
            record(own, library, ranks, *command, delays.steps.stop, delays.length_ms, delays.every,
                   *more)
            self.witness = Witness(self.folder, ranks)
            self.records = saved(own)
        check_no_wrong_answer(self.witness.wrong_answers(self.records))

    def trial(self, step, state, wanted):
        """`wanted` has a check for each field of a cause. A busy machine adds other causes."""
        evidence = {"folder": str(self.folder), **self.witness.evidence(step, self.records[step])}
        if doubt := self.witness.doubt(step, state):
            return Trial(Verdict.VOID, (doubt, evidence))
        faults = [[field for field, is_right in wanted.items() if not is_right(cause[field])]
                  for cause in causes(self.records[step], self.witness.ranks[-1])]
        fewest = min(faults, key=len, default=["node"])
        return Trial(Verdict.MISS if fewest else Verdict.RIGHT, (fewest, evidence))

    def trials(self, state, wanted):
        return [self.trial(step, state, wanted) for step in self.delays.steps]

    def first_clear_step(self, state):
        clear = [step for step in self.delays.steps if not self.witness.doubt(step, state)]
        assert clear, f"no delay in {self.folder} has one answer"
        return clear[0]


def causes(generation, rank):
    return [cause for cause in generation["causes"] if cause["node"] == rank]


def functions(stack):
    return [frame["function"] for frame in stack]


def doing(state, *names):
    """`names` are some of the stack's functions, innermost first."""
    return {"state": lambda found: found == state,
            "stack": lambda stack: [one for one in functions(stack) if one in names] == list(names)}


def check_nearly_always(lastin, command, state, wanted, *more, delays=DELAYS, **options):
    check_rate(RATE_95,
               lambda: Job(lastin, command, delays, *more, **options).trials(state, wanted))


@pytest.fixture(scope="module")
def compile_c(tmp_path_factory):
    """With no sanitizer, which would hold signals back and put its own frames on the stack."""
    @functools.cache
    def compile_once(name, *flags, compiler="gcc", library=jobs.OPENMPI):
        program = tmp_path_factory.mktemp("programs") / "program"
        subprocess.run(
            ["env", f"OMPI_CC={compiler}", f"mpicc.{library.name}", "-O2", "-g", "-pthread", *flags,
             f"-I{jobs.ROOT}/include", jobs.PROGRAMS / name, "-o", program, f"-L{jobs.BUILD}/lib",
             f"-Wl,-rpath,{jobs.BUILD}/lib", "-llastin-regions"], check=True)
        return program
    return compile_once


@pytest.mark.parametrize("kind, state", [
    ("sleep", "blocked"), ("write", "blocked"), ("faults", "running"), ("subnormals", "running")])
def test_state_and_guilty_function(lastin, compile_c, kind, state):
    check_nearly_always(lastin, [compile_c("states.c"), kind], state,
                        doing(state, f"in_{kind}", "main"))


@pytest.mark.parametrize("kind, state", [("stop", "stopped"), ("neighbour", "runnable")])
@pytest.mark.fault
def test_a_rank_that_is_stopped_or_starved(lastin, compile_c, kind, state):
    """A fault test, so its limit holds in every build, and a void trial counts against it."""
    job = Job(lastin, [compile_c("states.c"), kind], Delays(40, 12, every=5))
    missed = [trial for trial in job.trials(state, doing(state, f"in_{kind}", "main"))
              if trial.verdict is not Verdict.RIGHT]
    require(len(missed) <= 2, f"{len(missed)} misses in 40 trials", missed)


@each_library
def test_why_says_it(lastin, compile_c, library):
    job = Job(lastin, [compile_c("states.c", library=library), "write"], Delays(2, 300, every=5),
              library=library)
    answer = lastin.run("why", "world", job.first_clear_step("blocked"), cwd=job.folder)
    text = " ".join(answer.stdout.split())
    assert "rank 1 was blocked in " in text and "write, called from in_write (" in text, text


@pytest.mark.parametrize("flags", [(), ("-O0",), ("-fno-omit-frame-pointer",)], ids=str)
def test_callers_that_need_a_frame_pointer(lastin, compile_c, flags):
    check_nearly_always(lastin, [compile_c("states.c", *flags), "array"], "blocked", {
        "stack": lambda stack: functions(stack)[-3:] == ["with_array", "in_array", "main"]})


def test_a_sleep_that_is_over_before_its_op_is_overdue(lastin, compile_c):
    """The first shows that there is one to look for."""
    def run_job():
        # Its steps take 20 ms, so five are room enough.
        job = Job(lastin, [compile_c("states.c"), "early_sleep"], replace(DELAYS, every=5))
        first = job.trial(job.first_clear_step("blocked"), "blocked", {
            **doing("blocked"), "stack": lambda stack: "physics" not in functions(stack)})
        require(first.verdict is Verdict.RIGHT, "the first sleep was not seen as one", [first])
        return job.trials("blocked", {"stack": lambda stack: "in_sleep" in functions(stack)})[1:]
    check_rate(RATE_95, run_job)


def test_lines_with_clang(lastin, compile_c):
    lines = (jobs.PROGRAMS / "states.c").read_text().splitlines()
    sleep_line = lines.index("KEPT void in_sleep(void) {") + 2
    check_nearly_always(lastin, [compile_c("states.c", compiler="clang"), "sleep"], "blocked", {
        "source": lambda source: "states.c:" in (source or ""),
        "stack": lambda stack: any(
            frame["function"] == "in_sleep" and frame["source"].endswith(f"states.c:{sleep_line}")
            for frame in stack)})


@pytest.mark.parametrize("kind, state", [
    ("collector", "running"), ("loop", "running"), ("sleep", "blocked")])
def test_python(lastin, kind, state):
    check_nearly_always(lastin, [*PYTHON, kind], state, doing(state, f"in_{kind}", "run"))


def test_python_sleep_after_long_work_has_its_own_stack(lastin):
    job = Job(lastin, [*PYTHON, "late_sleep"], Delays(8, 15, every=3))
    stacks = [functions(cause["stack"]) for step in job.delays.steps
              for cause in causes(job.records[step], 1) if cause["state"] == "blocked"]
    assert [stack for stack in stacks if "compute_for" in stack] == []
    assert sum("in_late_sleep" in stack for stack in stacks) >= 4, stacks


def test_python_frames_of_calls_through_ctypes(lastin, compile_c):
    check_nearly_always(lastin, [*PYTHON, "sleep"], "blocked",
                        {"op": lambda op: " > run:" in op and " > meet_the_others:" in op},
                        compile_c("meeting.c", "-shared", "-fPIC"))


@pytest.mark.parametrize("compiler", ["gcc", "clang"])
@pytest.mark.parametrize("marks, op", [("regions", "plankton"), ("plain", "biology")])
@pytest.mark.parametrize("delay, state", [("compute", "running"), ("sleep", "blocked")])
def test_the_openmp_thread_waited_for(lastin, compile_c, compiler, marks, op, delay, state):
    check_nearly_always(
        lastin, [compile_c("team.c", "-fopenmp", compiler=compiler), marks, delay], state,
        {"op": lambda name: name.startswith(op), **doing(state, "biology")},
        delays=replace(DELAYS, length_ms=20), ranks=RANKS // 2)


@pytest.mark.parametrize("site", ["user_code", "none"], indirect=True)
@pytest.mark.parametrize("kind", ["faults", "subnormals"])
def test_the_guilty_function_at_a_stricter_site(lastin, compile_c, site, kind):  # noqa: F811
    check_nearly_always(lastin, [*site.prefix, compile_c("states.c"), kind], "running",
                        doing("running", f"in_{kind}", "main"))


@pytest.mark.parametrize("site", ["none"], indirect=True)
@pytest.mark.parametrize("kind, callee", [
    ("sleep", "usleep"), ("polls", "poll"), ("work", "between_polls")])
def test_in_and_between_calls_that_may_sleep(lastin, compile_c, site, kind, callee):  # noqa: F811
    """The probe stands in for them. A quarter of the delays show that stacks survive that."""
    job = Job(lastin, [*site.prefix, compile_c("states.c"), kind], Delays(20, 40, every=5))
    stacks = [functions(cause["stack"])[-3:] for step in job.delays.steps
              for cause in causes(job.records[step], 1)]
    assert stacks.count([callee, f"in_{kind}", "main"]) >= 5, stacks


@pytest.mark.parametrize("site", ["user_code", "none"], indirect=True)
def test_the_openmp_thread_at_a_stricter_site(lastin, compile_c, site):  # noqa: F811
    check_nearly_always(
        lastin, [*site.prefix, compile_c("team.c", "-fopenmp"), "plain", "compute"], "running",
        {"op": lambda name: name.startswith("biology"), **doing("running", "biology")},
        delays=replace(DELAYS, length_ms=20), ranks=RANKS // 2)


@each_site
@pytest.mark.parametrize("manner", ["plain", "own_signal", "held_signal"])
def test_the_program_notices_nothing(lastin, compile_c, site, manner):  # noqa: F811
    """One stack among ten delays shows that it was sampled, and no one stall takes them all."""
    record(lastin, jobs.OPENMPI, 2, *site.prefix, compile_c("undisturbed.c"), manner)
    assert any("nap_often" in functions(cause["stack"])
               for generation in saved(lastin)[3:42:4] for cause in causes(generation, 1))
