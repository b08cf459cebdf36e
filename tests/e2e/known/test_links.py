"""Open bugs in which the wrong link or host is named, or none."""

from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, model, own_cache, throttle  # noqa: F401


def links(lastin, least_s):
    return [row for row in lastin.json("top", "--by", "link") if row["lost_ns"] > least_s * 1e9]


@known_issue("slow-sender-to-a-hub-is-missed")
def test_a_sender_to_a_hub_that_is_slow_from_the_start_is_named(lastin, model):
    hosts = Cluster(lastin, 4)
    if not CONTROL:
        throttle(hosts[2])
    job = hosts.start(model("hub"), 400, 300_000)
    if CONTROL:
        job.says("step 50")
        throttle(hosts[2])
    job.finish()
    named = links(lastin, 2)
    with promised():
        assert any("n3" in row["hosts"] for row in named)


@known_issue("background-transpose-blames-a-link")
def test_halos_that_queue_behind_a_transpose_make_no_link_slow(lastin, model):
    hosts = Cluster(lastin, 3)
    for host in range(3):  # The slowest network that counts as healthy.
        throttle(hosts[host], "1gbit")
    hosts.start(model("background_transpose")).finish()
    named = links(lastin, 0.02)
    with promised():
        assert named == []
