"""On a full node, whoever was delayed or stalled is named, and not a rank that waited for it.
The programs' own clocks are the judge."""

import itertools
import math
import random
import re
import subprocess
from dataclasses import replace

import pytest

from bench.mpi import jobs, own_clock, stalls
from conftest import ROOT
from mpi_programs import RANKS, SANITIZER, build, record, sanitizer_options, saved  # noqa: F401
from rates import RATE_95, RATE_99, Trial, Verdict, check_no_wrong_answer, check_rate, require

# Of each row of waits.def.
VARIANTS = 4
DELAYS_OF_ONE_CALL = 220
# Open MPI 5 asks its launcher for each such communicator, which takes longer every time: the 200th
# takes over 0.1 s.
DELAYS_FROM_GROUPS = 8
# They cannot wait for a rank of the job, or have tests of their own.
NO_ROW = re.compile(
    "MPI_(Init_thread|Abort|Grequest_start|Comm_(set_name|accept|connect|join|spawn.*)|Session_.*"
    "|Comm_(i?agree|shrink)|Keyval_create|.*_create_(errhandler|keyval))")


@pytest.fixture
def run_job(lastin):
    """Each job leaves its store in a folder of its own."""
    folders = (lastin.folder / f"job-{number}" for number in itertools.count())

    def run(library, transport, *program):
        folder = next(folders)
        folder.mkdir()
        return own_clock.run(library, RANKS, transport, folder, *program)

    return run


def check(steps):
    """Each step comes with its culprit. One in a hundred, or part of that, may be unknown."""
    missed = [Trial(Verdict.WRONG if step.verdict(rank) == own_clock.WRONG else Verdict.MISS, step)
              for step, rank in steps if step.verdict(rank) != own_clock.RIGHT]
    check_no_wrong_answer(missed)
    require(len(missed) <= math.ceil(len(steps) / 100),
            f"{len(missed)} misses in {len(steps)} trials", missed)


def jobs_to_run():
    for library in jobs.LIBRARIES if SANITIZER else jobs.INSTALLED:
        # Only MPICH has the large-count calls.
        wide = [] if library.flags else ["-DWIDE"]
        yield pytest.param(library, "auto", [], id=f"{library.name}-one agent")
        if not SANITIZER:
            yield pytest.param(library, "udp", wide, id=f"{library.name}-an agent a rank")


def judge_delay(step):
    culprit = step.culprit()
    if step.names_a_healthy_rank():
        return Trial(Verdict.WRONG, ("cause.node", step))
    if culprit is None:
        return Trial(Verdict.STOLEN if step.stolen else Verdict.VOID, step)
    if step.verdict(culprit) != own_clock.RIGHT:
        return Trial(Verdict.MISS, ("cause.node", step))
    only_delayed = 2 * step.lost_ns[culprit] < step.injected_ns[culprit]
    if only_delayed and step.cause["kind"] != "op":
        return Trial(Verdict.MISS, ("cause.kind", step))
    return Trial(Verdict.RIGHT, step)


def judge_delay_in_one_call(step):
    """A call in which all sleep takes a delay's length by itself, and would void every trial. The
    delay came on top of that, so it must be among the causes."""
    trial = replace(judge_delay(step), case=step.label)
    if trial.verdict is not Verdict.VOID or not step.all_slept:
        return trial
    listed = any((cause["kind"], cause["node"]) == ("op", step.delayed)
                 and 2 * cause["excess_ns"] > step.injected_ns[step.delayed]
                 for cause in step.record["causes"])
    return replace(trial, verdict=Verdict.RIGHT if listed else Verdict.MISS)


@pytest.mark.parametrize("library, transport, flags", jobs_to_run())
def test_the_delayed_rank_is_named(run_job, build, library, transport, flags):  # noqa: F811
    """The calls are too many for a test of the rate each. So they take one together, and then each
    call that had a miss in it takes its own, which begins with the trials that it has had."""
    def delays(count, rows):
        program = build(library, "waits.c", *flags)
        steps = run_job(library, transport, program, count // RANKS, rows)
        return [step for step in steps if step.delayed >= 0]

    seen = []

    def every_call():
        steps = delays(VARIANTS, "*")
        seen.extend(steps)
        # The test may pass before the job's last trial, and must not leave out the last rows.
        random.Random(0).shuffle(steps)
        return map(judge_delay, steps)

    check_rate(RATE_99, every_call)
    judged = [step for step in seen if step.culprit() == step.delayed]
    rows = {step.label for step in seen}
    assert len({step.label for step in judged}) > 0.8 * len(rows), "free some cores"
    assert sum(step.last != step.delayed for step in judged) > 100, "free some cores"
    if SANITIZER:
        return

    def jobs_of(row):
        yield [step for step in seen if step.label == row]
        while True:
            yield delays(DELAYS_FROM_GROUPS if "from_group" in row else DELAYS_OF_ONE_CALL, row)

    for row in {step.label for step in judged if judge_delay(step).verdict is Verdict.MISS}:
        own = jobs_of(row)
        check_rate(RATE_99, lambda: map(judge_delay_in_one_call, next(own)))

    # Time in these waits counts as lost. If it were spent on the delayed rank, all would be void.
    aside = delays(10 * VARIANTS, "own_files/File_i*")
    check_no_wrong_answer([judge_delay(step) for step in aside])
    assert ({(step.label, step.delayed) for step in aside if step.culprit() == step.delayed}
            == {(step.label, step.delayed) for step in aside})


@pytest.mark.parametrize("library", [
    one for one in (jobs.LIBRARIES if SANITIZER else jobs.INSTALLED) if "openmpi" in one.name
], ids=lambda one: one.name)
@pytest.mark.parametrize("call", ["agree", "iagree", "shrink"])
def test_a_wait_for_an_agreement_is_no_work(lastin, build, library, call):  # noqa: F811
    """MPICH has these names too, but aborts in them."""
    record(lastin, library, 2, build(library, "agreements.c"), call)
    cause = saved(lastin)[20]["cause"]
    assert (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", 1), cause


def test_every_wrapped_call_has_a_row():
    def calls(text):
        return {name.removesuffix("_c") for name in re.findall(r"\bMPI_[A-Z][a-z]\w*", text)}

    def expanded(file, *macros):
        command = ["gcc", "-E", "-P", "-x", "c", *(f"-D{macro}" for macro in macros), file]
        return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout

    wrapped = calls(expanded(ROOT / "src/probe/mpi/calls.def", "CALL(name,...)=MPI_##name"))
    source = expanded(jobs.PROGRAMS / "waits.def", "HAS_MPI_4_0", "HAS_MPI_4_1",
                      "MPI(name)=MPI_##name")
    source += "".join((jobs.PROGRAMS / name).read_text() for name in ("waits.c", "own_clock.h"))
    assert len(wrapped) > 200
    assert [name for name in wrapped - calls(source) if not NO_ROW.fullmatch(name)] == []


@pytest.mark.parametrize("transport", ["auto", "udp"])
@pytest.mark.parametrize("work_us", [20, 2_000])
@pytest.mark.parametrize("how, stall_us", [("stop", 1_500), ("stop", 10_000), ("hog", 5_000)])
def test_a_rank_that_loses_its_core_is_named(
        lastin, build, how, stall_us, work_us, transport):  # noqa: F811
    program = build(jobs.OPENMPI, "stalls.c")
    steps = own_clock.run(
        jobs.OPENMPI, RANKS, transport, lastin.folder, program, how, work_us, stall_us, 40)
    steps = stalls.stalled_steps(steps, work_us)
    assert steps, "free some cores"
    check(steps)


def check_no_healthy_rank_is_named(steps, work_us):
    check_no_wrong_answer([
        Trial(Verdict.WRONG, ("cause.node", step)) for step in steps
        if step.cause.get("excess_ns", 0) >= own_clock.CALM_NS
        and step.names_a_healthy_rank(1_000 * work_us)])


def judge_hog(step, work_ns):
    """The step is the hog's if all other lost time comes to a third of its excess at most."""
    rank = step.stalled(work_ns)
    if rank is None:
        return Trial(Verdict.VOID, step)
    least_ns, most_ns = sorted([step.lost_ns[rank], step.length_ns - work_ns])
    if most_ns - step.injected_ns[rank] > least_ns / 3:
        return Trial(Verdict.VOID, step)
    if step.cause["kind"] in ("op", "profiler"):
        return Trial(Verdict.WRONG, ("cause.kind", step))
    right = step.verdict(rank) == own_clock.RIGHT and step.cause["kind"] == "relay"
    return Trial(Verdict.RIGHT if right else Verdict.MISS, ("cause", step))


def test_a_hog_is_not_taken_for_lastin(run_job, build):  # noqa: F811
    """Nor for the op that it interrupts."""
    def hogs():
        program = build(jobs.OPENMPI, "stalls.c")
        steps = run_job(jobs.OPENMPI, "auto", program, "hog", 2_000, 8_000, 40)
        check_no_healthy_rank_is_named(steps, 2_000)
        return [judge_hog(step, 2_000_000) for step in steps if max(step.injected_ns) > 3_000_000]

    check_rate(RATE_95, hogs)


def test_a_balanced_program_is_not_blamed(lastin, build):  # noqa: F811
    steps = own_clock.run(jobs.OPENMPI, RANKS, "auto", lastin.folder,
                          build(jobs.OPENMPI, "stalls.c"), "none", 20, 0, 100, shortest_ns=0)
    check_no_healthy_rank_is_named(
        [step for step in steps if step.length_ns > own_clock.SHORTEST_NS], 20)
    shares = stalls.shares_by_kind(lastin.folder, steps, 20)
    assert shares["op"] < 0.01, shares
    # On cores of the test's own, only lastin keeps a rank queued.
    held_up_ns = sum(min(step.queued_ns[step.last], step.margin_ns) for step in steps)
    assert shares["profiler"] > 0 or held_up_ns < own_clock.CALM_NS, (shares, held_up_ns)
