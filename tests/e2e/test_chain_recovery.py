"""A chain of jobs, of which the first ended while its collectors were away."""

from bench.mpi.jobs import OPENMPI
from conftest import json_lines, wait_until
from live_run import lockstep
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from standing import Collectors

CHAIN = ("--run", "exp-*")


def end_without_collectors(lastin, collectors, job):
    """Returns the file that run exp-1 has left, once the collectors are back."""
    def has_steps():
        done = lastin.run(
            "why", "step", 20, "--run", "exp-1", *collectors.flags, "--json", status=None)
        return [row for row in json_lines(done.stdout) if row["state"] == "saved"]

    wait_until(has_steps, 60, "the first steps")
    collectors.kill()
    assert job.wait(timeout=120) == 0
    collectors.start().ready()
    [alone] = lastin.json("why", "step", 990, "--run", "exp-1", *collectors.flags)
    assert alone["state"] == "pending"
    [file] = lastin.folder.glob("*.undelivered")
    return file


def test_a_sure_step_of_a_chain_outlasts_the_recovery_of_an_earlier_job(lastin):
    collectors = Collectors(lastin).start().ready()
    replay = ["replay", lastin.workload(lockstep(2, 1000, us=5000)), *collectors.flags]
    file = end_without_collectors(lastin, collectors, lastin.start(*replay, "--run", "exp-1"))
    lastin.run(*replay, "--run", "exp-2", "--simulate")
    question = ["why", "step", 990, *CHAIN, *collectors.flags]
    before = lastin.json(*question, status=None)
    lastin.run("recover", file, *collectors.flags)
    after = lastin.json(*question)
    assert [row for row in before if "number_doubt" not in row] in ([], after)
    assert [row.get("number_doubt") for row in after] == [None]


def test_an_undelivered_step_of_an_earlier_job_is_pending_in_the_chain(lastin, build):  # noqa: F811
    program = build(OPENMPI, "restarted_model.c", "-DMARKS")
    collectors = Collectors(lastin).start().ready()
    end_without_collectors(lastin, collectors, lastin.start(
        "mpi", "--run", "exp-1", *collectors.flags, "--",
        *mpirun(OPENMPI, 1, program, 1, 1000, 4000, 0)))
    lastin.run("mpi", "--run", "exp-2", *collectors.flags, "--",
               *mpirun(OPENMPI, 1, program, 1001, 20, 1000, 0))
    answer = lastin.json("why", "step", 990, *CHAIN, *collectors.flags, status=None)
    assert [row["state"] for row in answer] == ["pending"]
