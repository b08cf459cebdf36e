"""Open bugs of a store whose disk gives read errors."""

import os
import subprocess

from conftest import ROOT
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep


@known_issue("narrow-outage-loses-runs")
def test_saved_runs_outlast_read_errors_on_the_same_few_pages_of_all_disks(lastin):
    library = lastin.folder / "outage.so"
    subprocess.run(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library,
                    ROOT / "tests/known_programs/mpi/narrow_outage.c"], check=True)
    for name, steps in ("monday", 3_000), ("tuesday", 40_000):
        workload = lockstep(3, steps)
        workload["ops"][0]["jitter_us"] = 200  # Or it would be packed into a few pages.
        lastin.run("replay", lastin.workload(workload), "--simulate", "--run", name)
    outage = {} if CONTROL else {"LD_PRELOAD": str(library)}
    lastin.run("replay", lastin.workload(lockstep(3, 600, 5_000)), "--run", "wednesday",
               status=None, env={**os.environ, **outage})
    lastin.run("verify", "--repair", status=None)
    lists = [lastin.run("list", "step", "--run", name, "--json", status=None).stdout
             for name in ("monday", "tuesday")]
    with promised():
        assert [steps.count('"saved"') for steps in lists] == [3_000, 40_000]
