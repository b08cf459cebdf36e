"""Programs that use lastin's own runtime, or its C API, in rare ways."""

import pytest
from live_run import SAMPLE_NODE


@pytest.mark.parametrize("api", ["c", "c++"])
def test_a_forked_child_that_ends_its_copy_of_the_node_leaves_the_run_alone(lastin, api):
    lastin.run("run", "-n", 3, "--", SAMPLE_NODE.with_name("forking"), api)
    [run] = lastin.json("runs")
    assert run["state"] == "ended"
