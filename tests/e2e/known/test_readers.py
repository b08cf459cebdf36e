"""Open bugs of the reading commands and of the viewer's links."""

from browsing import browser, page  # noqa: F401
from known_issues import known_issue, promised
from model_jobs import Cluster, charged, throttle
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
