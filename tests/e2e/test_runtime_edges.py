"""Programs that use lastin's own runtime, or its C API, in rare ways."""

import pytest
from live_run import SAMPLE_NODE
from model_jobs import runtime_model, steps


@pytest.mark.parametrize("api", ["c", "c++"])
def test_a_forked_child_that_ends_its_copy_of_the_node_leaves_the_run_alone(lastin, api):
    lastin.run("run", "-n", 3, "--", SAMPLE_NODE.with_name("forking"), api)
    [run] = lastin.json("runs")
    assert run["state"] == "ended"


def test_a_short_lived_thread_has_no_stretch_from_before_its_birth(lastin):
    lastin.run("run", "-n", 2, "--", runtime_model("brief_threads"))
    found = steps(lastin, "--chains")
    assert not [number for number in (200, 400, 600, 800) for link in found[number]["chain"]
                if link["duration_ns"] > found[number]["duration_ns"] + 300e6]
