"""Whichever process of lastin's is stopped, and whenever the store falls silent, a job keeps its
output and its status. Each fault is held until the job has ended. The jobs mostly wait, so those
of a test run side by side."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from bench.mpi.jobs import MPICH, OPENMPI
from conftest import BUILD, LASTIN, Lastin, wait_until
from mpi_programs import SANITIZER, build, mpirun, sanitizer_options  # noqa: F401
from test_mpi_harmless import build_plain

FAULTS = BUILD / "bin" / "faults_at_calls"
LIMIT_S = 120
# As on any host but the launcher's, the job then runs its own collectors.
ELSEWHERE = ["env", "LASTIN_COLLECTORS_ON=elsewhere"]

# By the process, its call, and how many of those it has made.
STOPS = """
lastin statfs 1, lastin prctl 1, lastin prctl 4, lastin-side mkdirat 1, lastin-side renameat 1,
lastin-side statx 1, lastin-side unlinkat 1, lastin-side execve 1, lastin-agent setsid 1,
lastin-keeper accept 1, lastin-keeper bind 1, lastin-keeper sendto 3, lastin-keeper mkdir 1,
lastin-agent epoll_create 1, lastin-agent shutdown 1, lastin setsid 1"""
SILENCES = """
lastin statfs 1, lastin flock 1, lastin rename 1, lastin-side mkdirat 1, lastin-side mkdirat 2,
lastin-side getdents 1, lastin-side renameat 1, lastin-side unlinkat 1, lastin-keeper flock 1,
lastin-keeper mkdir 1, lastin-keeper rename 2, lastin fdatasync 1, lastin-agent shutdown 1,
lastin statfs 2, lastin rmdir 1"""
HELPERS = ["lastin-guard", "signal-witness", "collector", "lastin-warden", "lastin-keeper",
           "lastin-agent", "lastin-standby", "lastin-stderr"]


def processes_in(folder):
    return [one for one in psutil.process_iter(["cwd"]) if one.info["cwd"] == str(folder)]


def side_by_side(lastin, cases, run):
    """The cases in which `run(runner, case)` did not give a job that ended as it does alone."""
    def outcome(number, case):
        folder = lastin.folder / str(number)
        folder.mkdir()
        with contextlib.closing(Lastin(folder)) as runner:
            try:
                job = run(runner, case)
                out, errors = job.communicate(timeout=LIMIT_S)
                assert (job.returncode, out) == (3, "sum 3\n"), errors
                assert (folder / "struck").exists(), "the fault never came"
            except Exception as failure:
                return f"{case}: {failure}"
            finally:
                for process in processes_in(folder):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.kill()

    with ThreadPoolExecutor(len(cases)) as pool:
        return [one for one in pool.map(outcome, range(len(cases)), cases) if one]


def start(runner, program, *before, library=OPENMPI, ranks=2):
    """Open MPI makes its folders for a job side by side only if they are apart."""
    return runner.spawn(
        *before, LASTIN, "mpi", "--store", runner.folder / "store", "--",
        *mpirun(library, ranks, *ELSEWHERE, program),
        env={**os.environ, "OMPI_MCA_orte_tmpdir_base": str(runner.folder),
             "OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_odls_base_sigkill_timeout": "0"})


@pytest.mark.parametrize("fault, cases", [("stop", STOPS), ("silence", SILENCES)],
                         ids=["stop", "silence"])
def test_a_fault_at_any_call_of_the_start_or_the_end(lastin, build, fault, cases):  # noqa: F811
    program = build(OPENMPI, "stages.c")
    failures = side_by_side(lastin, [case.split() for case in cases.split(",")],
                            lambda runner, case: start(runner, program, FAULTS, fault, *case))
    assert not failures, "\n".join(failures)


def test_a_sanitized_rank_keeps_its_status_when_a_helpers_start_is_given_up(lastin):
    """With one rank, nothing ends it before ThreadSanitizer has made its last check."""
    program = build_plain(lastin.folder / "program", "stages.c",
                          f"-fsanitize={SANITIZER or 'thread'}")
    job = start(lastin, program, FAULTS, "hang", "lastin-side", "execve", 1, ranks=1)
    out, errors = job.communicate(timeout=LIMIT_S)
    assert (job.returncode, out) == (3, "sum 1\n") and (lastin.folder / "struck").exists(), errors


def test_a_helper_that_is_stopped_between_the_programs_calls(lastin, build):  # noqa: F811
    program = build(OPENMPI, "stages.c")

    def run(runner, case):
        stage, name = case
        (runner.folder / f"hold-{stage}").touch()
        job = start(runner, program)
        wait_until((runner.folder / f"at-{stage}").exists, LIMIT_S)

        def stop():
            for process in processes_in(runner.folder):
                with contextlib.suppress(psutil.NoSuchProcess):
                    if name in [process.name(), *process.cmdline()[1:2]]:
                        process.send_signal(signal.SIGSTOP)
                        (runner.folder / "struck").touch()
            return (runner.folder / "struck").exists()

        wait_until(stop, what=name)
        (runner.folder / f"hold-{stage}").unlink()
        return job

    cases = [(stage, name) for stage in ("start", "exit") for name in HELPERS[:3]]
    failures = side_by_side(lastin, cases + [("finalize", name) for name in HELPERS], run)
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("library", [OPENMPI, MPICH], ids=lambda one: one.name)
def test_a_rank_that_cannot_read_the_verdict_hears_it_from_the_others(
        lastin, build, library):  # noqa: F811
    job = start(lastin, build(library, "stages.c"), FAULTS, "stale", "lastin-side", "statx", 1,
                library=library)
    out, errors = job.communicate(timeout=LIMIT_S)
    assert (job.returncode, out) == (3, "sum 3\n") and (lastin.folder / "struck").exists(), errors
    assert [run["saved"] for run in lastin.json("runs", "--store", "store")] == [5], errors
