"""Open bugs in which a link that holds a job up is not named."""

import os

from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, charged, drop, model, own_cache, throttle  # noqa: F401


@known_issue("shared-cores-hide-a-slow-link")
def test_a_slow_link_is_charged_though_its_ranks_share_their_core(lastin, model):
    on_one_core = ["taskset", "-c", min(os.sched_getaffinity(0))]
    hosts = Cluster(lastin, 3)
    job = hosts.start(*([] if CONTROL else on_one_core), model("hub"), 160, 300_000)
    if not CONTROL:
        lastin.spawn(*on_one_core, "sh", "-c", "while :; do :; done")
    job.says("step 80")
    throttle(hosts[1])
    job.finish()
    links = lastin.json("top", "--by", "link")
    with promised():
        assert charged(links) > 0.9e9  # Of 1.8 s.


@known_issue("lost-packets-of-a-halo-read-unknown")
def test_a_host_that_loses_a_halos_packets_is_named(lastin, model):
    hosts = Cluster(lastin, 3)
    job = hosts.start(model("halo_ring"))
    job.says("step 100")
    drop(hosts[1], f"meta l4proto tcp numgen inc mod 40 < {1 - CONTROL}")
    job.finish()
    ops = lastin.json("top", "--by", "op")
    with promised():
        assert charged(ops, kind="unknown") < charged(ops, kind="message") + 0.3e9
