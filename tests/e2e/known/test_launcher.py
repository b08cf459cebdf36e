"""Open bugs in what `lastin mpi` does with a job's command and variables."""

import os
import shlex
import subprocess

from bench.mpi.jobs import OPENMPI
from conftest import LASTIN, ROOT
from known_issues import CONTROL, known_issue, promised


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
