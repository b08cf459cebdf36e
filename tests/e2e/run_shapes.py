"""Runs with a set-up, slow spells or several phases, for the tests of readers."""

import pytest
from live_run import lockstep
from mpi_programs import build, mpirun  # noqa: F401

from bench.mpi import jobs


@pytest.fixture
def model(build):  # noqa: F811
    """The arguments that record a shape of the model, as a run of that name."""
    program = build(jobs.OPENMPI, "phases_of_a_run.c")
    return lambda shape, ranks=2: [
        "mpi", "--run", shape, "--", *mpirun(jobs.OPENMPI, ranks, program, shape)]


def simulate(lastin, nodes, steps, delays, jitter_us=100, set_up_us=0):
    """Steps of 10 ms, in virtual time so that the machine's load changes no figure."""
    workload = lockstep(nodes, steps, us=10_000, delays=delays)
    workload["ops"][0]["jitter_us"] = jitter_us
    if set_up_us:
        workload["ops"][0]["after"].append({"op": "set_up"})
        workload["ops"].append({"name": "set_up", "us": set_up_us, "every": steps})
    lastin.run("replay", lastin.workload(workload), "--simulate")


def delay(node, step, us):
    return {"op": "work", "node": node, "step": step, "us": us}
