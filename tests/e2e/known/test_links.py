"""Open bugs in which the wrong link or host is named, or none."""

from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, drop, model, own_cache, throttle  # noqa: F401


def links(lastin, least_s):
    return [row for row in lastin.json("top", "--by", "link") if row["lost_ns"] > least_s * 1e9]


@known_issue("background-reduce-blames-a-link")
def test_a_reduction_that_goes_on_inside_halos_is_no_slow_link(lastin, model):
    Cluster(lastin, 3).start(model("background_reduce_blames_a_link"), 1 - CONTROL).finish()
    named = links(lastin, 0.05)
    with promised():
        assert not named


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


@known_issue("two-slow-hosts-blame-the-hub")
def test_the_hub_of_two_slow_hosts_is_not_at_fault(lastin, model):
    hosts = Cluster(lastin, 3)
    job = hosts.start(model("hub"), 400, 300_000)
    for host, first in (hosts[1], 100), (hosts[1 if CONTROL else 2], 250):
        job.says(f"step {first}")
        heal = throttle(host)
        job.says(f"step {first + 80}")
        heal()
    job.finish()
    at_fault = {row["host"] for row in links(lastin, 0.2)}
    with promised():
        assert at_fault == ({"n2"} if CONTROL else {"n2", "n3"})


@known_issue("lossy-receiver-charges-healthy-sender")
def test_the_senders_to_a_host_that_loses_packets_are_not_at_fault(lastin, model):
    hosts = Cluster(lastin, 4)
    job = hosts.start(model("hub"), 1500, 1000)
    job.says("step 100")
    heal = drop(hosts[0], f"ip length > 600 numgen random mod 100 < {0 if CONTROL else 8}")
    job.says("step 1400")
    heal()
    job.finish()
    causes = [step["cause"] for step in lastin.json("top", "--kind", "message", "--limit", 1000)]
    wrong = [cause for cause in causes
             if cause["scope"] == "node" and cause["host"] != "n1" and cause["excess_ns"] > 1e8]
    with promised():
        assert len(wrong) <= 1


@known_issue("slow-link-reads-as-slow-rank")
def test_a_slow_link_is_not_told_as_a_ranks_work_or_pause(lastin, model):
    hosts = Cluster(lastin, 3)
    for _ in range(3):  # In some jobs, all of the delay reaches the path through one rank.
        job = hosts.start(model("slow_link_reads_as_slow_rank"), ranks=[1, 1 if CONTROL else 2, 1])
        job.says("step 50")
        heal = throttle(hosts[1])
        job.finish()
        heal()
        wrong = [row for row in lastin.json("top", "--by", "rank")
                 if row["lost_ns"] > 1.5e9 and row["usual"]
                 and row["worst"]["kind"] in ("op", "relay") and row["worst"]["excess_ns"] > 8e6]
        with promised():
            assert not wrong
