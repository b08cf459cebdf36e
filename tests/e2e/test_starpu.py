"""Unmodified StarPU-MPI programs. tests/agent/task_walk_test.cpp has the logic of their walks."""

import subprocess

import pytest

from bench.mpi import starpu
from bench.mpi.jobs import OPENMPI, PROGRAMS
from bench.product import ROOT
from conftest import json_lines, wait_until
from mpi_programs import counts, mpirun, record, sanitizer_options  # noqa: F401

STEPS = 94  # One delay of each kind.
UNIT_US = 300
DELAY_UNITS = 300


@pytest.fixture(scope="session")
def home(tmp_path_factory):
    return tmp_path_factory.mktemp("starpu")


@pytest.fixture(autouse=True)
def settings(monkeypatch, home):
    for name, value in {**starpu.SETTINGS, "STARPU_HOME": str(home)}.items():
        monkeypatch.setenv(name, value)


@pytest.fixture(scope="session")
def ring(home):
    return starpu.build(OPENMPI, PROGRAMS / "starpu_ring.c", home)


@pytest.mark.parametrize("mode, barrier, threads, transport", [
    ("barrier", "world", 256, "auto"), ("acquire", "acquire", 0, "udp"),
    ("iteration", "iteration", 0, "auto")])
def test_no_task_is_blamed_wrongly(lastin, ring, monkeypatch, mode, barrier, threads, transport):
    monkeypatch.setenv("BYSTANDERS", str(threads))
    done = lastin.run("mpi", "--transport", transport, "--",
                      *mpirun(OPENMPI, 2, ring, mode, STEPS, UNIT_US, DELAY_UNITS))
    assert counts(lastin)[barrier] >= STEPS
    trials = list(starpu.trials(mode, done.stdout, lastin.json("list", barrier, "--chains"),
                                lastin.folder, UNIT_US, DELAY_UNITS))
    assert [one for one in trials if one[1] == "wrong"] == []
    judged = [verdict for kind, verdict, _ in trials if kind != "decoy" and verdict != "void"]
    assert 2 * judged.count("right") >= len(judged), trials


def test_status_names_a_stuck_task(lastin, ring):
    job = lastin.start("mpi", "--", *mpirun(OPENMPI, 2, ring, "stuck", 10, UNIT_US, 0))

    def places():
        rows = json_lines(lastin.run("status", "--json", status=None).stdout)
        return [(row["held_up_by"], row["groups"][0]["stack"][0]["function"])
                for row in rows if row["kind"] == "hang" and row["groups"][0]["stack"]]

    wait_until(lambda: places() == [("1", "task edge")], 60, "status naming the task")
    (lastin.folder / "go").touch()
    assert job.wait(timeout=60) == 0


def test_the_example_has_a_generation_for_each_step(lastin, home, monkeypatch):
    monkeypatch.setenv("STARPU_NCPU", "1")
    program = starpu.build(OPENMPI, ROOT / "examples" / "starpu" / "heat.c", home)
    assert "heat after 10 steps: 4.8e+06" in record(lastin, OPENMPI, 2, program, 10).stdout
    assert counts(lastin)["acquire"] == 10


def test_an_unknown_version_runs_unrecorded(lastin):
    (lastin.folder / "future.c").write_text("""
        void starpu_mpi_init(void) {}
        void starpu_get_version(int* major, int* minor, int* release) { *major = *minor = 3; }""")
    (lastin.folder / "main.c").write_text("""
        #include <mpi.h>
        void starpu_mpi_init(void);
        int main() {
          starpu_mpi_init();
          return MPI_Init(0, 0) + MPI_Barrier(MPI_COMM_WORLD) + MPI_Finalize();
        }""")
    for build in (["-shared", "-fPIC", "future.c", "-o", "libstarpumpi-3.3.so"],
                  ["main.c", "./libstarpumpi-3.3.so"]):
        subprocess.run([OPENMPI.tool("mpicc"), *build], cwd=lastin.folder, check=True)
    done = record(lastin, OPENMPI, 2, "./a.out")
    assert done.stderr.count("its StarPU is neither 1.3 nor 1.4") == 1
    assert "nothing was recorded" in done.stderr
