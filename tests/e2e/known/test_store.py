"""Open bugs in telling how a run ended."""

from bench.mpi.jobs import MPICH
from conftest import free_ports
from known_issues import known_issue, promised
from live_run import SAMPLE_NODE
from mpi_programs import mpirun
from standing import Collectors


@known_issue("cut-off-root-reads-ended")
def test_a_run_whose_file_its_launcher_cannot_see_is_incomplete(lastin):
    store = Collectors(lastin).start().ready().flags
    nowhere = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    lastin.run("run", *store, "--", *mpirun(MPICH, 2, "env", f"LASTIN_COLLECTORS={nowhere}",
                                            "LASTIN_LEFTOVER_DIR=local", SAMPLE_NODE, 5))
    assert list(lastin.folder.glob("local/*.undelivered"))
    with promised():
        assert [run["state"] for run in lastin.json("runs", *store)] == ["incomplete"]
