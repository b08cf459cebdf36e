"""Open bugs of the store and of the operator's tools."""

from known_issues import known_issue, promised
from live_run import FOREVER, SAMPLE_NODE, outliving_its_script, saved, wait_for_saved
from standing import Collectors


@known_issue("background-run-reads-incomplete")
def test_a_run_whose_nodes_outlive_their_wrappers_is_open(lastin):
    store = Collectors(lastin).start().ready().flags
    with outliving_its_script(lastin, "run", store, [SAMPLE_NODE, FOREVER], "-n", 2):
        [run] = lastin.json("runs", *store)
        wait_for_saved(lastin, saved(lastin, *store) + 1, *store)
    with promised():
        assert run["state"] == "open"
