"""Programs that make and free communicators as fast as they can."""

import time

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from edge_jobs import agent_of, edges, rank_process, wait_for_saved  # noqa: F401
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401


def test_a_late_agent_loses_nothing(lastin, edges):
    """It is stopped until the program has made three times as many as a ring has room for."""
    steps = 30_000
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, edges(), "communicators_on_cue", steps))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 0))
    began = time.monotonic()
    agent.suspend()
    try:
        (lastin.folder / "go").touch()
        job.stdout.readline()
    finally:
        agent.resume()
    stopped_s = time.monotonic() - began
    wait_until(lambda: sum(row["saved"] + row["dropped"] for row in lastin.json("barriers")
                           if row["barrier"] == "world.dup0") == steps, 120, "all generations")
    (lastin.folder / "go").unlink()
    assert job.wait(timeout=60) == 0
    for row in lastin.json("barriers"):
        assert row["state"] == "ended" and row["pending"] == 0, row
        # After two seconds, slow generations whose paths are gone may be dropped.
        assert row["dropped"] <= (0 if stopped_s < 2 else steps // 10), row


def test_a_stopped_agent_is_replaced_before_communicators_are_overwritten(lastin, edges):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 1, edges(), "solves_on_cue", 300, 1_800))
    wait_for_saved(lastin, 20)
    agent = agent_of(rank_process(job, 0))
    agent.suspend()
    try:
        (lastin.folder / "go").touch()
        agent.wait(timeout=60)
        wait_until(lambda: sum(row["saved"] + row["dropped"] for row in lastin.json("barriers"))
                   > 300 * 1_800, 120, "all generations")
    finally:
        (lastin.folder / "go").unlink()
    assert job.wait(timeout=60) == 0
    assert {row["barrier"]: (row["state"], row["saved"] + row["dropped"])
            for row in lastin.json("barriers")} == {
        "world": ("ended", 20), "world.dup0": ("ended", 300 * 1_800)}
