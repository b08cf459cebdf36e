"""A delay has the stack of the routine that grew, and not of the others in its op."""

import contextlib
import tempfile
from pathlib import Path

import pytest

from bench.mpi.jobs import OPENMPI
from conftest import Lastin
from mpi_programs import record, sanitizer_options, saved  # noqa: F401
from perf_sites import each_site, site  # noqa: F401
from step_clocks import Witness
from test_mpi_harmless import build_plain

ROUTINES = {"refine", "radiation", "physics", "dynamics"}
TRIALS = 8
LEAST_RIGHT = 6
MOST_JOBS = 6
# A step in which the machine added more has two delays, and so no one answer.
MOST_STALLED_MS = 4

by_event_and_signal = pytest.mark.parametrize("site", ["all", "none"], indirect=True)


def late_steps(lastin, site, case, works_ms):  # noqa: F811
    """The records of eight in which each rank's work took what it should, by its own clock."""
    program = build_plain(lastin.folder / "model", "one_long_op.c")
    clean = []
    for _ in range(MOST_JOBS):
        folder = Path(tempfile.mkdtemp(prefix="job-", dir=lastin.folder))
        with contextlib.closing(Lastin(folder)) as own:
            record(own, OPENMPI, 2, *site.prefix, program, case)
            records = saved(own)
        witness = Witness(folder, 2)
        clean += [records[step] for step in range(30, 101, 10)
                  if all(witness.work_ns(step, rank) / 1e6 < work_ms + MOST_STALLED_MS
                         for rank, work_ms in enumerate(works_ms))]
        if len(clean) >= TRIALS:
            return clean[:TRIALS]
    raise AssertionError("free some cores")


def answers(records, scope):
    """The routine in the largest cause of that scope in each, and whether it is given as sure."""
    causes = (next((cause for cause in one["causes"]
                    if (cause["kind"], cause["scope"], cause["state"]) == ("op", scope, "running")),
                   {"stack": []}) for one in records)
    return [(frame["function"], "sampled_ns" not in cause)
            for cause in causes for frame in cause["stack"] if frame["function"] in ROUTINES]


def check(records, scope, routine):
    found = answers(records, scope)
    assert {name for name, sure in found if sure} <= {routine}, found
    assert [name for name, _ in found].count(routine) >= LEAST_RIGHT, found
    return found


@each_site
def test_a_delay_early_in_a_long_op_has_its_own_stack(lastin, site):  # noqa: F811
    """Or, where only a signal is left, the answer says which part of the op it has seen."""
    records = late_steps(lastin, site, "first", (50, 90))
    if site.access != "none":
        assert check(records, "node", "refine").count(("refine", True)) >= LEAST_RIGHT
        return
    assert [name for name, sure in answers(records, "node") if sure] == []
    sampled_ms = [one["cause"].get("sampled_ns", 0) / 1e6 for one in records]
    assert sum(20 < length < 42 for length in sampled_ms) >= LEAST_RIGHT, sampled_ms


@by_event_and_signal
@pytest.mark.parametrize("case, works_ms, routine", [
    ("middle", (50, 110), "refine"), ("last", (50, 70), "dynamics"),
    ("unlike_ranks", (30, 50), "dynamics")])
def test_a_delay_between_or_in_the_usual_work_of_a_long_op(
        lastin, site, case, works_ms, routine):  # noqa: F811
    check(late_steps(lastin, site, case, works_ms), "node", routine)


@by_event_and_signal
def test_a_delay_after_all_ranks_radiation(lastin, site):  # noqa: F811
    records = late_steps(lastin, site, "radiation", (20, 44))
    check(records, "node", "dynamics")
    assert "dynamics" not in dict(check(records, "all", "radiation"))


@by_event_and_signal
def test_work_that_is_seldom_run_has_not_the_stack_of_its_end(lastin, site):  # noqa: F811
    program = build_plain(lastin.folder / "model", "one_long_op.c")
    record(lastin, OPENMPI, 1, *site.prefix, program, "output")
    witness = Witness(lastin.folder, 1)
    steps = lastin.json("list", "step", "--chains", "--step-at", saved(lastin)[-1]["call"])
    outputs = [one for one in steps if one["duration_ns"] > 250_000_000]
    found = [frame["function"] for step, one in zip(range(100, 30, -10), reversed(outputs))
             if witness.work_ns(step, 0) < 380_000_000
             for cause in one["causes"] if cause["excess_ns"] > 150_000_000
             for frame in cause["stack"] if frame["function"] in ROUTINES]
    assert set(found) == (set() if site.access == "none" else {"refine"}), found
