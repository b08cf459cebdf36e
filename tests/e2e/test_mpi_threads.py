"""Ranks in which several threads call MPI."""

import pytest

from bench.mpi.jobs import OPENMPI
from mpi_programs import record, sanitizer_options, saved  # noqa: F401
from step_clocks import TIE_NS, Witness
from test_mpi_harmless import build_plain


@pytest.fixture
def run(lastin):
    program = build_plain(lastin.folder / "model", "helper_threads.c", "-fopenmp")
    return lambda case: record(
        lastin, OPENMPI, 2, "env", "OMP_WAIT_POLICY=passive", program, case).stdout


@pytest.mark.parametrize("helper", ["listener", "server"])
def test_a_helper_that_waits_in_mpi_leaves_the_efficiency_as_it_is(lastin, run, helper):
    worked = float(run(helper))
    [summary] = lastin.json("profile", "--summary")
    assert summary["parallel_efficiency"] == pytest.approx(worked, abs=0.15)


def most_own_ns(witness, step):
    """The join of rank 0's threads, less what the second spent on its core in MPI meanwhile."""
    marks = witness.steps[step][0]
    joining_ns = marks.first_ended.wall_ns
    in_mpi_ns = (marks.second_ended.wall_ns - max(marks.second_began.wall_ns, joining_ns)
                 - marks.second_ended.off_core_ns(since=marks.second_began))
    return marks.arrived.wall_ns - joining_ns - max(in_mpi_ns, 0)


@pytest.mark.parametrize("case", ["tiles", "tiles_and_more", "tiles_and_sampled"])
def test_a_short_wait_for_a_thread_in_mpi_leads_to_the_late_rank(lastin, run, case):
    """In the second, rank 0 is then late by itself too, and in the third that gets a sample."""
    run(case)
    records, witness = saved(lastin), Witness(lastin.folder, 2)
    late = range(40, 100, 6)
    for step in late:
        joins_ns = sum(cause["excess_ns"] for cause in records[step]["causes"]
                       if cause["kind"] == "op" and cause["op"].endswith("(tiles to end_step)")
                       and (cause["scope"], cause["node"]) != ("node", 1))
        most_ns = max(TIE_NS, 2 * most_own_ns(witness, step))
        assert joins_ns <= most_ns, witness.evidence(step, records[step])
    listed = 1 if case == "tiles" else None  # Of two late ranks, either may lead.
    causes = [cause for step in late for cause in records[step]["causes"][:listed]]
    assert ("node", 1) in [(cause.get("scope"), cause.get("node")) for cause in causes], causes


def test_a_delay_of_the_128th_thread_has_a_cause(lastin, run):
    run("crowd")
    cause = saved(lastin)[80]["cause"]
    assert cause and cause["node"] == 1 and cause["excess_ns"] > 300_000_000, cause
