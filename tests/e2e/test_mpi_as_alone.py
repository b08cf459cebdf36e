"""The launcher and the roll call leave a job's signals, handlers, children and settings alone."""

import os
import signal
import subprocess
import sys

import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import LASTIN, ROOT, free_ports
from edge_jobs import edges  # noqa: F401
from live_run import SAMPLE_NODE, start_collectors
from mpi_programs import build, each_library, mpirun, record, sanitizer_options  # noqa: F401
from test_mpi_harmless import build_plain, name_server  # noqa: F401
from test_mpi_neighbours import PRELOAD

# It and its child each say who they are at a warning, and the last signal has them end.
FAMILY = [sys.executable, "-c", """
import os, signal, sys
numbers = [int(sys.argv[1]), signal.SIGRTMAX]
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
child = os.fork()
if child:
    print("ready", flush=True)
while signal.sigwait(numbers) != signal.SIGRTMAX:
    os.write(1, b"command\\n" if child else b"child\\n")
if child:
    os.kill(child, signal.SIGRTMAX)
    os.wait()
"""]


@pytest.mark.parametrize("send, hearers", [
    (os.kill, ["command"]), (os.killpg, ["child", "command"])], ids=["process", "group"])
@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGXCPU, signal.SIGRTMIN])
def test_a_warning_reaches_those_that_it_would_alone(lastin, number, send, hearers):
    job = lastin.start("mpi", "--", *FAMILY, int(number))
    job.stdout.readline()
    send(job.pid, number)
    first = job.stdout.readline()
    job.send_signal(signal.SIGRTMAX)
    assert sorted((first + job.stdout.read()).split()) == hearers and job.wait(60) == 0


def test_a_job_that_is_continued_just_after_its_stop_goes_on(lastin):
    job = lastin.start("mpi", "--", "sh", "-c", "echo; read line; exit 7", stdin=subprocess.PIPE)
    job.stdout.readline()
    job.send_signal(signal.SIGTSTP)
    while "ShdPnd:\t0000000000000000" not in open(f"/proc/{job.pid}/status").read():
        pass
    job.send_signal(signal.SIGCONT)
    print(file=job.stdin, flush=True)
    assert job.wait(30) == 7


def standing(lastin, wanted=True):
    """With these a small job's roll is called through the name service."""
    return start_collectors(lastin) if wanted else []


@pytest.mark.parametrize("by_names", [False, True], ids=["folder", "names"])
def test_mpichs_unset_error_handlers_stay_unset(lastin, build, by_names):  # noqa: F811
    flags = standing(lastin, by_names)
    done = lastin.run("mpi", *flags, "--", *mpirun(MPICH, 2, build(MPICH, "inherited_handlers.c")))
    assert done.stdout == "3\n" and [run["saved"] for run in lastin.json("runs", *flags)] == [1]


@pytest.mark.parametrize("library, bare", [(OPENMPI, 0), (MPICH, 1)], ids=["first", "last"])
def test_the_name_service_finds_a_rank_without_the_preload(
        lastin, edges, library, bare):  # noqa: F811
    ranks = [["env", *["-u", "LD_PRELOAD"] * (rank == bare), "LASTIN_JOB_DIR=/proc", edges(library),
              "gullible"] for rank in range(2)]
    done = record(lastin, library, 1, *ranks[0], ":", "-n", 1, *ranks[1])
    assert done.stderr.count(f"not recording: rank {bare} has not loaded lastin;") == 1


def test_jobs_of_standing_collectors_share_a_name_server(lastin, edges, name_server):  # noqa: F811
    flags = standing(lastin)
    for ranks in (2, 3, 3):
        lastin.run("mpi", *flags, "--", *MPICH.launcher(), "-nameserver", name_server, "-n", ranks,
                   "env", "LASTIN_JOB_DIR=/proc", edges(MPICH), "steps")
    assert [run["saved"] for run in lastin.json("runs", *flags)] == [20] * 3


@pytest.mark.parametrize("by_names", [False, True], ids=["folder", "names"])
def test_a_dead_ompi_server_holds_no_job(lastin, edges, by_names):  # noqa: F811
    flags = standing(lastin, by_names)
    (lastin.folder / "uri").write_text(f"1234567168.0;tcp://127.0.0.1:{free_ports(1)[0]}\n")
    lastin.run("mpi", *flags, "--",
               *mpirun(OPENMPI, 2, "--ompi-server", "file:uri", edges(), "steps"), timeout=60)
    assert [run["saved"] for run in lastin.json("runs", *flags)] == [20]


def test_two_jobs_of_one_script_have_a_roll_each(lastin, edges):  # noqa: F811
    """The first job's roll is refused, which must not count for the second."""
    def job(*last):
        rank = [edges(MPICH), "gullible"]
        return " ".join(map(str, mpirun(MPICH, 1, "-pmi-port", *rank, ":", "-n", 1, *last, *rank)))

    (lastin.folder / "job.sh").write_text(f"{job('env', '-u', 'LD_PRELOAD')} && {job()}\n")
    done = lastin.run("mpi", "--", "sh", "job.sh")
    assert done.stderr.count("not recording") == 1 and len(lastin.json("runs")) == 1


@each_library
def test_a_rank_that_adopts_orphans_gets_none_of_lastins(lastin, build, library):  # noqa: F811
    done = record(lastin, library, 2, build(library, "stages.c"), "adopts", status=3, timeout=60)
    assert done.stdout.startswith("sum 3\n") and lastin.json("runs")[0]["saved"] == 5


def test_a_job_under_valgrind_runs_and_is_recorded(lastin):
    program = build_plain(lastin.folder / "program", "stages.c")
    done = record(lastin, OPENMPI, 2, "valgrind", "--quiet", "--tool=none", program, status=3)
    assert done.stdout == "sum 3\n" and lastin.json("runs")[0]["saved"] == 5


@pytest.mark.parametrize("words, exported", [
    ("NONE,A=1", ""), ("A=1,none,LD_PRELOAD=libm.so.6", "A=1,"), ("NONESUCH", "NONESUCH,")])
def test_sruns_list_gains_the_preload_before_any_none(lastin, words, exported):
    subprocess.run(["gcc", ROOT / "tests/launch/programs/srun.c", "-o", lastin.folder / "srun"],
                   check=True)
    (lastin.folder / "job.sh").write_text(f"./srun --export={words} model")
    assert lastin.run("mpi", "--", "sh", "job.sh").stdout.split() == [
        f"{exported}ASAN_OPTIONS,LD_PRELOAD", str(PRELOAD), "model"]


@pytest.mark.parametrize("key", ["missing", "pipe"])
def test_a_key_file_that_cannot_be_used_does_not_stop_the_job(lastin, key):
    os.mkfifo(lastin.folder / "pipe")
    collectors = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    done = lastin.run("mpi", "--collectors", collectors, "--key-file", key, "--", "sh", "-c",
                      "exit 7", status=7, timeout=30)
    assert "not recording" in done.stderr and key in done.stderr


def test_a_folder_needs_no_key_file_that_a_site_has_named(lastin, edges):  # noqa: F811
    record(lastin, OPENMPI, 1, edges(), "steps", env={**os.environ, "LASTIN_KEY_FILE": "missing"})
    assert lastin.json("runs")[0]["saved"] == 20


def test_the_job_runs_from_a_folder_that_is_gone(lastin):
    job = lastin.spawn("sh", "-c", 'mkdir gone; cd gone; rmdir ../gone; exec "$@"', "sh",
                       LASTIN, "mpi", "--", "sh", "-c", "exit 7")
    assert "not recording" in job.communicate(timeout=60)[1] and job.returncode == 7


@pytest.mark.parametrize("launcher", [["mpi"], ["run", "-n", 1]], ids=["mpi", "run"])
def test_a_job_that_another_has_submitted_takes_the_users_variables(lastin, launcher):
    """A batch system hands on the variables, and the job may then set others."""
    variables = {**os.environ, "LASTIN_STORE": "site"}
    for name in "first", "second":
        printed = lastin.run(*launcher, "--run", name, "--", "env", "-0", env=variables).stdout
        variables = dict(entry.split("=", 1) for entry in printed.split("\0")[:-1])
        variables.pop("LD_PRELOAD", None)
    for more in {}, {"LASTIN_RUN": "last"}:
        lastin.run("run", "-n", 1, "--", SAMPLE_NODE, 5, env={**variables, **more})
    names = [run["run"] for run in lastin.json("runs", "--store", "site") if run["saved"] > 0]
    assert len(names) == 2 and "last" in names and "second" not in names
    assert not (lastin.folder / "lastin-data").exists()
