"""On a full node, whoever was delayed or stalled is named, and not a rank that waited for it.
The programs' own clocks are the judge."""

import math
import re
import subprocess
from collections import Counter

import pytest

from bench.mpi import jobs, own_clock, stalls
from conftest import ROOT
from mpi_programs import RANKS, SANITIZER, build, sanitizer_options  # noqa: F401

# A delay beside which a rank lost its core is repeated, this often at most.
TRIES = 10
# They cannot wait for a rank of the job, or have tests of their own.
NO_ROW = re.compile(
    "MPI_(Init_thread|Abort|Grequest_start|Comm_(set_name|accept|connect|join|spawn.*)|Session_.*)")


def check(steps):
    """Each step comes with its culprit. One in a hundred, or part of that, may be unknown."""
    assert [step for step, rank in steps if step.verdict(rank) == own_clock.WRONG] == []
    missed = [step for step, rank in steps if step.verdict(rank) != own_clock.RIGHT]
    assert len(missed) <= math.ceil(len(steps) / 100), missed


def jobs_to_run():
    for library in jobs.LIBRARIES if SANITIZER else jobs.INSTALLED:
        # Only MPICH has the large-count calls.
        wide = [] if library.flags else ["-DWIDE"]
        yield pytest.param(library, "auto", [], id=f"{library.name}-one agent")
        if not SANITIZER:
            yield pytest.param(library, "udp", wide, id=f"{library.name}-an agent a rank")


@pytest.mark.parametrize("library, transport, flags", jobs_to_run())
def test_the_delayed_rank_is_named(lastin, build, library, transport, flags):  # noqa: F811
    steps = own_clock.run(library, RANKS, transport, lastin.folder,
                          build(library, "waits.c", *flags), 4 // RANKS, TRIES)
    calm = [step for step in steps if step.delayed >= 0 and step.calm]
    if SANITIZER:  # There some collective file calls take longer than the delay of 5 ms.
        calm = [step for step in calm if step.length_ns < 10_000_000 or "/File_" not in step.label]
    # Time in these waits spoils a step. If it were spent on the delayed rank, it would each try.
    spoilt = Counter((step.label, step.delayed) for step in steps
                     if step.label.startswith("own_files/File_i") and not step.calm)
    assert SANITIZER or max(spoilt.values(), default=0) < TRIES, spoilt
    rows = {step.label for step in steps if step.delayed >= 0}
    assert len({step.label for step in calm}) > 0.8 * len(rows), "free some cores"
    assert sum(step.last != step.delayed for step in calm) > 100, "free some cores"
    check([(step, step.delayed) for step in calm])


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


def test_a_hog_is_not_taken_for_lastin(lastin, build):  # noqa: F811
    """Nor for the op that it interrupts. lastin's turns are too short to lose a rank 3 ms."""
    steps = own_clock.run(jobs.OPENMPI, RANKS, "auto", lastin.folder,
                          build(jobs.OPENMPI, "stalls.c"), "hog", 2_000, 8_000, 40)
    # stalls.c starts no hog in its first 80 ms of work, which are 40 of these steps.
    steps = [step for step in steps if step.generation >= 40]
    kinds = [(step.record["cause"] or {}).get("kind")
             for step, rank in stalls.stalled_steps(steps, 2_000) if step.lost_ns[rank] > 3_000_000]
    assert "op" not in kinds and kinds.count("relay") > (0 if SANITIZER else 0.8 * len(kinds))


def test_a_balanced_program_is_not_blamed(lastin, build):  # noqa: F811
    own_clock.run(jobs.OPENMPI, RANKS, "auto", lastin.folder, build(jobs.OPENMPI, "stalls.c"),
                  "none", 20, 0, 100)
    shares = stalls.shares_by_kind(lastin.folder)
    assert shares["op"] < 0.01 and shares["profiler"] > 0, shares
