"""What a user who is not root, and has only the archive of `make dist`, does under a real Slurm.

`make test-slurm` runs these. They are not in the suite, since they need root and take minutes.
"""

import contextlib
import json
import os
import shutil
import subprocess

import psutil
import pytest

from bench.mpi import jobs
from conftest import BUILD, json_lines, wait_until
from live_run import SAMPLE_NODE, check_totals
from site_hosts import Hosts
from slurm_cluster import NODES, Slurm

ARCHIVE = os.environ.get("LASTIN_ARCHIVE") or max(
    BUILD.glob(f"lastin-*-{os.uname().machine}.tar.gz"))
OPEN_MPI_JOB = "srun --mpi=pmix ./{}-openmpi"
LAUNCHES = {
    "srun with PMIx": OPEN_MPI_JOB,
    "srun with PMI-2": "srun --mpi=pmi2 ./{}-mpich",
    "Open MPI's mpirun": "mpirun.openmpi ./{}-openmpi",
    "Hydra": "mpirun.mpich ./{}-mpich",
}
# All hosts are on one kernel, which UCX would take to mean that they share memory.
SCRIPT = """#!/bin/sh
#SBATCH --nodes=4 --ntasks-per-node=2 --output=job.out --no-requeue
export UCX_TLS=self,tcp UCX_NET_DEVICES=eth0 OMPI_MCA_btl_tcp_if_include=eth0
{}
"""


@pytest.fixture
def slurm(lastin):
    with contextlib.closing(Slurm(lastin)) as cluster:
        cluster.start()
        shutil.copy(ARCHIVE, cluster.home / "lastin.tar.gz")
        for name in "steps.c", "edges.c", "scheduler.h":
            shutil.copy(jobs.PROGRAMS / name, cluster.home)
        cluster.run("""set -e; mkdir lastin; tar -C lastin --strip-components 1 -xf lastin.tar.gz
            for mpi in openmpi mpich; do for program in steps edges; do
                TMPDIR=$HOME mpicc.$mpi -O2 -g -w -D_GNU_SOURCE -Ilastin/include $program.c \
                    -o $program-$mpi -Llastin/lib -Wl,-rpath,$HOME/lastin/lib -llastin-regions &
            done; done; wait""")
        yield cluster


def submit(slurm, command):
    (slurm.home / "job.sh").write_text(SCRIPT.format(command))
    return slurm.run("sbatch --parsable job.sh").stdout.strip()


def outcome(slurm, job):
    """Waits until Slurm has ended all of the job's processes."""
    wait_until(lambda: not slurm.run("squeue -h").stdout, 120, "the job's end")
    return slurm.run(f"squeue -h -t all -j {job} -o %T").stdout.strip()


def output(slurm):
    return (slurm.home / "job.out").read_text()


def name_of(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.name()


def saved_lines(slurm):
    lines = slurm.run("lastin list world --chains --json", status=None).stdout.splitlines()
    return [line for line in lines if json.loads(line)["state"] == "saved"]


def check_the_slow_step(read):
    assert json_lines(read("lastin top --json"))[0]["generation"] == 70
    cause = json.loads(read("lastin why step 70 --json"))["cause"]
    assert (cause["node"], cause["host"], cause["state"]) == (1, "n1", "blocked")
    assert "write_restart" in [frame["function"] for frame in cause["stack"]]
    assert [(row["dropped"], row["pending"]) for row in json_lines(read("lastin runs --json"))] == [
        (0, 0)]


@pytest.mark.parametrize("launch", LAUNCHES)
def test_from_a_job_script_to_the_cause_of_a_slow_step(slurm, launch):
    job = submit(slurm, f"lastin mpi -- {LAUNCHES[launch].format('steps')} plain")
    if "mpich" in LAUNCHES[launch]:
        # MPICH 4.0 over TCP may hang as it ends, with or without lastin (journal/mpi-finalize.md).
        wait_until(lambda: '"ended"' in slurm.run("lastin runs --json", status=None).stdout, 120)
        wait_until(lambda: "lastin-agent" not in map(name_of, slurm.users_processes()))
    else:
        assert outcome(slurm, job) == "COMPLETED", output(slurm)
        assert "the slowest step is 70" in output(slurm)
    check_the_slow_step(lambda command: slurm.run(command).stdout)
    slurm.run("lastin verify")


@pytest.mark.parametrize("library", [one for one in jobs.INSTALLED if one is not jobs.MPICH],
                         ids=lambda one: one.name)
def test_mpirun_through_a_remote_shell(lastin, library):
    hosts = Hosts(lastin, NODES)
    subprocess.run(["tar", "--strip-components=1", "-xf", ARCHIVE], cwd=lastin.folder, check=True)
    program = library.build(jobs.PROGRAMS / "steps.c", lastin.folder)
    job = hosts.hub.spawn("bin/lastin", "mpi", "--", *hosts.mpirun(library, 2), program, "plain")
    errors = job.communicate(timeout=120)[1]
    assert job.returncode == 0, errors
    check_the_slow_step(lambda command: hosts.hub.shell(f"bin/{command}"))


@pytest.mark.parametrize("fault", [*NODES, "SIGKILL", "scancel", "time limit"])
def test_nothing_read_as_saved_is_lost_or_changed(slurm, fault):
    """The collectors are on three of the four nodes, each of which loses its power in turn."""
    job = submit(slurm, f"lastin mpi -- {OPEN_MPI_JOB.format('edges')} endless")
    wait_until(lambda: len(saved_lines(slurm)) >= 500, 60, "500 saved generations")
    readings = [saved_lines(slurm)]
    if fault in NODES:
        slurm.nodes[NODES.index(fault)].lose_power()
        readings.append(saved_lines(slurm))
        slurm.administer(f"scontrol update NodeName={fault} State=DOWN Reason=power")
    elif fault == "SIGKILL":
        slurm.kill_the_users_processes()
    elif fault == "scancel":
        slurm.run(f"scancel {job}")
    else:
        slurm.administer(f"scontrol update JobId={job} EndTime=now+1")
    readings.append(saved_lines(slurm))
    assert outcome(slurm, job) == {"SIGKILL": "FAILED", "scancel": "CANCELLED",
                                   "time limit": "TIMEOUT"}.get(fault, "NODE_FAIL")
    assert not slurm.users_processes()
    readings.append(saved_lines(slurm))
    for earlier, later in zip(readings, readings[1:]):
        assert later[:len(earlier)] == earlier
    assert json_lines(slurm.run("lastin runs --json").stdout)[0]["saved"] >= len(readings[-1])

    # The folder takes the next job.
    if fault not in NODES:
        job = submit(slurm, f"lastin mpi --run next -- {OPEN_MPI_JOB.format('edges')} steps")
        assert outcome(slurm, job) == "COMPLETED" and len(saved_lines(slurm)) == 20


@pytest.mark.parametrize("bare", [0, 5])
def test_a_rank_without_the_preload_leaves_the_job_running(slurm, bare):
    job = submit(slurm, "lastin mpi -- srun --mpi=pmix sh -c '"
                 f"[ $SLURM_PROCID = {bare} ] && unset LD_PRELOAD; exec ./edges-openmpi gullible'")
    assert outcome(slurm, job) == "COMPLETED", output(slurm)
    assert output(slurm).count(f"not recording: rank {bare} has not loaded lastin") == 1


@pytest.mark.parametrize("srun", ["env SLURM_EXPORT_ENV=NONE srun", "srun --export=NONE",
                                  "srun --export=HOME"])
def test_a_job_that_exports_little_is_recorded_and_exports_no_more(slurm, srun):
    job = submit(slurm, f"KEPT_BACK=1 lastin mpi -- {srun} --mpi=pmix /bin/sh -c '"
                 '[ -z "$KEPT_BACK" ] && OMPI_MCA_btl_tcp_if_include=eth0 UCX_TLS=self,tcp '
                 "UCX_NET_DEVICES=eth0 exec ./edges-openmpi steps'")
    assert outcome(slurm, job) == "COMPLETED" and len(saved_lines(slurm)) == 20, output(slurm)


def test_the_runtime_under_srun(slurm):
    shutil.copy(SAMPLE_NODE, slurm.home)
    job = submit(slurm, "LD_LIBRARY_PATH=lastin/lib lastin run -- srun -K ./sample_node 5")
    assert outcome(slurm, job) == "COMPLETED", output(slurm)
    check_totals(output(slurm), 8, 5)
    assert json_lines(slurm.run("lastin runs --json").stdout)[0]["saved"] == 5


def test_the_doctor(slurm):
    assert outcome(slurm, submit(slurm, "srun lastin doctor steps-mpich")) == "COMPLETED"
    assert output(slurm).startswith("n1, n2, n3, n4: MPI: MPICH ")
    # Each node has a /tmp of its own.
    assert outcome(slurm, submit(slurm, "srun lastin doctor --store /tmp/data")) == "FAILED"
    assert "Change on n1: ranks 2-7 did not show up in /tmp" in output(slurm)
    assert "Change on n4: it does not share /tmp with rank 0" in output(slurm)
