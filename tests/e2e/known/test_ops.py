"""Open bugs in which, under MPI, a healthy op, state or file is named."""

import os
import sys

from bench.mpi import jobs, truth
from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, model, own_cache, record, ring, steps  # noqa: F401
from mpi_programs import build, mpirun  # noqa: F401

HOG_IN_BURSTS = """
import time
while True:
    end = time.monotonic() + 0.002
    while time.monotonic() < end:
        pass
    time.sleep(0.005)
"""


@known_issue("shared-core-loop-reads-unknown")
def test_a_ranks_work_in_an_occasional_loop_is_its_own_on_a_shared_core(lastin, model):
    ring(lastin, 4, model("shared_cores"), "loop").finish()
    found = steps(lastin)
    loops = [found[number]["causes"] for number in range(100, 401, 50)]
    with promised():  # Each has 48 ms of work.
        assert min(charged(causes, "excess_ns", node=1, kind="op") for causes in loops) > 36e6
        assert max(charged(causes, "excess_ns", kind="unknown") for causes in loops) < 3e6


@known_issue("crowded-cores-hide-delays")
def test_a_delay_is_a_cause_where_ranks_often_lose_their_cores(lastin, model):
    record(lastin, 3, model("shared_cores"), "delay")
    rows = lastin.json("list", "world")
    named = [row for row in rows[19::20] for cause in row["causes"]
             if (cause["kind"], cause["node"]) == ("op", 2) and cause["excess_ns"] > 10e6]
    with promised():
        assert len(named) >= 4  # Of 8. Others are hidden behind a rank that lost more.


@known_issue("lost-cores-hide-a-full-queues-delay")
def test_a_delay_behind_a_full_send_queue_is_named_where_ranks_lose_their_cores(lastin, build):
    for core in [] if CONTROL else sorted(os.sched_getaffinity(0))[:8]:
        lastin.spawn("taskset", "-c", core, sys.executable, "-c", HOG_IN_BURSTS)
    witness = lastin.folder / "witness"
    lastin.run("mpi", "--", *mpirun(jobs.MPICH, 2, build(jobs.MPICH, "delays.c"), "full_queue",
                                    truth.steps_for(500), witness))
    records = lastin.json("list", "world")
    kinds = [(records[step.generation].get("cause") or {}).get("kind")
             for step in truth.delayed_steps(witness, (0, 0)) if step.delay_is_the_answer]
    with promised():
        assert "unknown" not in kinds
