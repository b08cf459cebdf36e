"""Open bugs in what `lastin mpi` does with a job's command, variables and files."""

import contextlib
import os
import shlex
import subprocess

from bench.mpi.jobs import OPENMPI
from conftest import LASTIN, ROOT, wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, model, own_cache  # noqa: F401


@known_issue("srun-export-leaks-a-preload")
def test_a_preload_that_srun_would_keep_back_reaches_no_rank(lastin):
    subprocess.run(["gcc", ROOT / "tests/launch/programs/srun.c", "-o", lastin.folder / "srun"],
                   check=True)
    sites = {} if CONTROL else {"LD_PRELOAD": "libm.so.6"}
    exported, preloaded, _ = lastin.run("mpi", "--", "./srun", "--export=NONE", "model",
                                        env={**os.environ, **sites}).stdout.split()
    ranks_get = exported + (preloaded if "LD_PRELOAD" in exported.split(",") else "")
    assert "liblastin-mpi.so" in ranks_get
    with promised():
        assert "libm.so.6" not in ranks_get


@known_issue("long-script-crashes-launcher")
def test_a_shells_command_may_give_mpirun_a_host_for_each_of_many_slots(lastin):
    slots = ",".join(["localhost"] * (64 if CONTROL else 8192))
    script = shlex.join(map(str, [*OPENMPI.launcher(), "--host", slots, "-n", 1, "echo", "ran"]))
    job = lastin.spawn("prlimit", f"--stack={8 << 20}:", LASTIN, "mpi", "--", "sh", "-c", script)
    said = job.communicate(timeout=60)[0]
    with promised():
        assert (job.returncode, said) == (0, "ran\n")


@known_issue("early-exit-kills-pmix-step")
def test_standard_error_closes_once_all_ranks_of_a_host_have_left(lastin, model):
    """Slurm's PMIx cancels the step if its daemon is still waiting for that a second later."""
    reader = ('rank=$OMPI_COMM_WORLD_RANK; { "$0" 2>&1 >/dev/null; touch ended.$rank; } | cat; '
              "touch closed.$rank")
    job = Cluster(lastin, 2).start("--enable-recovery", "sh", "-c", reader, model("survivors"),
                                   ranks=[2, 2])

    def have(what):
        return all((lastin.folder / f"{what}.{rank}").exists() for rank in (0, 1))

    wait_until(lambda: have("ended"), 100, "the end of the first host's ranks")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: have("closed"), 1)
    closed = have("closed")
    job.terminate()
    with promised():
        assert closed
