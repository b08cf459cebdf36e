"""A job that is killed whole keeps its ranks' work and waiting up to its last seconds."""

import time

import psutil
import pytest

from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from edge_jobs import agent_of, ranks_of
from live_run import family, is_gone, kill_all, start_collectors, wait_for_saved
from model_jobs import YIELDING, Cluster, processes_on
from mpi_programs import build, sanitizer_options  # noqa: F401
from whole_job import suspended

# With so many ops, a window of totals runs from the 16th second to the 24th.
KILLED_AFTER_S = 21.5


def elapsed_s(machine, *store):
    return machine.json("profile", "world", "--summary", *store)[0]["elapsed_ns"] / 1e9


def with_family(process):
    return [psutil.Process(process.pid), *family(process)]


def kill_at_once(processes):
    """None gets to see another's end."""
    with suspended(processes):
        kill_all(processes)
    wait_until(lambda: all(map(is_gone, processes)))


def check_totals(machine, *store):
    rows = {row["node"]: row for row in machine.json("profile", "world", "--by", "rank", *store)}
    known_s = [row["covered_ns"] / 1e9 for row in rows.values()]
    assert len(known_s) == 2 and min(known_s) >= elapsed_s(machine, *store) - 5, rows
    for row in rows.values():
        assert row["work_ns"] + row["wait_ns"] == pytest.approx(row["covered_ns"], rel=0.03)
    assert rows[0]["work_ns"] > rows[1]["work_ns"]


def test_a_job_with_collectors_of_its_own(lastin, build):  # noqa: F811
    program = build(OPENMPI, "many_ops_forever.c")
    hosts = Cluster(lastin, 2)
    job = hosts.start(program)
    wait_for_saved(lastin, 1)
    time.sleep(KILLED_AFTER_S - elapsed_s(lastin))
    kill_at_once([*with_family(job.process),
                  *(one for host in hosts for one in processes_on(host))])
    check_totals(lastin)


def test_a_job_with_standing_collectors(lastin, build):  # noqa: F811
    program = build(OPENMPI, "many_ops_forever.c")
    store = start_collectors(lastin)
    job = lastin.start("mpi", *store, "--", *OPENMPI.launcher(), *YIELDING, "-n", 2, program)
    wait_for_saved(lastin, 1, *store)
    time.sleep(KILLED_AFTER_S - elapsed_s(lastin, *store))
    keeper = agent_of(ranks_of(job, program.name)[0]).parent()
    kill_at_once([*with_family(job), *with_family(keeper)])
    check_totals(lastin, *store)
