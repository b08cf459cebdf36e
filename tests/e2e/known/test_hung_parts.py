"""Open bugs in what is told of jobs with several parts, and of long regions."""

import time

from conftest import json_lines, wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import Cluster, hang, model, own_cache, processes_on, ring  # noqa: F401


def barriers(machine):
    rows = json_lines(machine.run("status", "--json", status=None).stdout)
    return {row["barrier"]: row for row in rows if row["kind"] == "barrier"}


def await_steps(machine):
    wait_until(lambda: barriers(machine).get("air", {}).get("next_to_save", 0) > 30, 60, "steps")


def hang_rank(machine, rank):
    await_steps(machine)
    (machine.folder / f"hang{rank}").touch()
    wait_until(lambda: (hang(machine) or {}).get("held_up_by") == str(rank), 60, "the hang")


def named(host, *names):
    return [one for one in processes_on(host) if one.info["name"] in names]


def freeze(host):
    """In the control, its agent goes on."""
    helpers = () if CONTROL else ("lastin-keeper", "lastin-standby", "lastin-agent")
    for process in named(host, "two_parts", *helpers):
        process.suspend()


@known_issue("poll-before-region-reads-hung")
def test_a_regions_usual_work_after_a_poll_is_no_hang(lastin, model):
    job = ring(lastin, 2, model("poll_before_region"))
    job.says("step 4")
    looks = []
    while "step 6" not in job.lines():
        looks.append(hang(lastin))
        time.sleep(0.1)
    with promised():
        assert not any(looks)


@known_issue("hung-part-reads-running")
def test_the_barrier_of_a_part_that_goes_on_is_not_stalled(lastin, model):
    ring(lastin, 4, model("two_parts"))
    hang_rank(lastin, 3 if CONTROL else 1)
    state = barriers(lastin)["ocean" if CONTROL else "air"]["state"]
    with promised():
        assert state != "stalled"


@known_issue("lost-host-hides-a-hung-part")
def test_a_part_that_waits_for_a_frozen_host_is_a_hang(lastin, model):
    cluster = Cluster(lastin, 2)
    cluster.start(model("two_parts"), ranks=[3, 1])
    await_steps(cluster.hub)
    freeze(cluster[1])
    time.sleep(6)
    told = hang(cluster.hub)
    with promised():
        assert told


@known_issue("lost-host-erases-a-parts-hang")
def test_a_parts_hang_outlasts_the_host_of_those_who_wait(lastin, model):
    cluster = Cluster(lastin, 2)
    cluster.start(model("two_parts"), ranks=[3, 1])
    hang_rank(cluster.hub, 2)
    if not CONTROL:
        freeze(cluster[1])
    time.sleep(5)
    told = hang(cluster.hub)
    with promised():
        assert told


@known_issue("watch-repeats-a-parts-hang")
def test_an_agents_restart_makes_no_news_of_a_parts_hang(lastin, model):
    cluster = Cluster(lastin, 2)
    events = cluster.start(model("two_parts"), ranks=[2, 2]).watch("--stalled", "1s")
    hang_rank(cluster.hub, 3)
    wait_until(events, 60, "watch telling of the hang")
    for _ in range(3):
        for agent in [] if CONTROL else named(cluster[1], "lastin-agent"):
            agent.kill()
        time.sleep(3)
    hangs = [event for event in events() if event["kind"] == "hang"]
    with promised():
        assert len(hangs) == 1


@known_issue("waiting-components-ranks-read-always-slow")
def test_a_waiting_components_ranks_are_not_charged_their_usual_work(lastin, model):
    ring(lastin, 4, model("waiting_component")).finish()
    rows = lastin.json("top", "--by", "rank", "--component", "air")
    # Pauses on a busy machine hit both components.
    more_ns = sum(row["lost_ns"] * (1 if row["node"] >= 2 else -1) for row in rows)
    with promised():
        assert more_ns < 300e6
