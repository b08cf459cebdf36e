"""Ranks in which several threads call MPI."""

import pytest

from bench.mpi.jobs import OPENMPI
from mpi_programs import record, sanitizer_options, saved  # noqa: F401
from step_clocks import Witness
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


def test_a_short_wait_for_a_thread_in_mpi_leads_to_the_late_rank(lastin, run):
    run("tiles")
    records, witness = saved(lastin), Witness(lastin.folder, 2)
    late = sorted(range(40, 100, 6), key=lambda step: max(
        witness.lost_ns(step, rank) for rank in witness.ranks))
    causes = [records[step]["cause"] or {} for step in late]
    found = [(cause.get("scope"), cause.get("node")) for cause in causes]
    assert ("node", 1) in found, causes
    # In the five to which the machine added least. Rank 0 can lose its core to its other thread,
    # which the witness does not see, but its wait for that thread is never work.
    waits = [cause for cause in causes[:5]
             if cause.get("kind") == "op" and cause["op"].endswith("(tiles to end_step)")]
    assert all((cause["scope"], cause["node"]) == ("node", 1) for cause in waits), causes


def test_a_delay_of_the_128th_thread_has_a_cause(lastin, run):
    run("crowd")
    cause = saved(lastin)[80]["cause"]
    assert cause and cause["node"] == 1 and cause["excess_ns"] > 300_000_000, cause
