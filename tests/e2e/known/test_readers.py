"""Open bugs of the reading commands and of the viewer's links."""

import shutil

from browsing import browser, page  # noqa: F401
from known_issues import known_issue, promised
from model_jobs import Cluster, charged, record, steps, throttle
from model_jobs import model, own_cache  # noqa: F401


@known_issue("late-components-slow-link-is-missed")
def test_a_slow_link_is_named_for_the_component_that_comes_late(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("late_to_couple"))
    job.says("warm")
    throttle(hosts[0])
    job.finish()
    lost_ns = charged(lastin.json("top", "--by", "link"))
    with promised():
        assert lost_ns > 0.2e9


@known_issue("waiting-component-doubts-its-steps")
def test_another_components_steps_are_no_loop_inside_a_step(lastin, model):
    ocean = shutil.copy(model("halos_and_sums"), lastin.folder / "ocn")
    air = shutil.copy(model("halos_and_sums", "-DAIR=1"), lastin.folder / "atm")
    record(lastin, 2, ocean, 50, 1, ":", "-n", 2, air, 50, 1)
    rows = steps(lastin, "--component", "ocn").values()
    assert len(rows) == 50
    with promised():
        assert not any("number_doubt" in row for row in rows)
