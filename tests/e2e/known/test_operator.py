"""Open bugs of the store and of the operator's tools."""

from bench.mpi.jobs import MPICH
from known_issues import known_issue, promised
from live_run import FOREVER, SAMPLE_NODE, outliving_its_script
from mpi_programs import mpirun
from standing import Collectors


@known_issue("background-run-reads-incomplete")
def test_a_run_that_outlives_its_script_is_open(lastin):
    store = Collectors(lastin).start().ready().flags
    with outliving_its_script(lastin, "run", store, mpirun(MPICH, 2, SAMPLE_NODE, FOREVER)):
        [run] = lastin.json("runs", *store)
    with promised():
        assert run["state"] == "open"
