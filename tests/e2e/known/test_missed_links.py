"""Open bugs in which a link that holds a job up is not named."""

import os

from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, charged, drop, model, own_cache, steps, throttle  # noqa: F401


@known_issue("shared-cores-hide-a-slow-link")
def test_a_slow_link_is_charged_though_its_ranks_share_their_core(lastin, model):
    on_one_core = ["taskset", "-c", min(os.sched_getaffinity(0))]
    hosts = Cluster(lastin, 3)
    job = hosts.start(*([] if CONTROL else on_one_core), model("hub"), 100, 300_000)
    job.says("step 10")
    for _ in range(0 if CONTROL else 3):
        lastin.spawn(*on_one_core, "sh", "-c", "while :; do :; done")
    job.says("step 50")
    throttle(hosts[1])
    job.finish()
    links = lastin.json("top", "--by", "link")
    with promised():
        assert charged(links) > 0.55e9  # Of 1.1 s.


@known_issue("lost-packets-of-a-halo-read-unknown")
def test_a_host_that_loses_a_halos_packets_is_named(lastin, model):
    hosts = Cluster(lastin, 3)
    job = hosts.start(model("halo_ring"))
    job.says("step 100")
    heal = drop(hosts[1], f"meta l4proto tcp numgen random mod 100 < {0 if CONTROL else 8}")
    job.says("step 220")
    heal()
    job.finish()
    # A retransmission takes 200 ms.
    kinds = [cause["kind"] for step in steps(lastin).values() for cause in step["causes"]
             if cause["excess_ns"] > 150e6]
    with promised():
        assert kinds.count("unknown") <= kinds.count("message")
