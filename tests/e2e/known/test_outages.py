"""Open bugs in which a fault of lastin's own changes an answer about an MPI job."""

import time

from conftest import json_lines
from known_issues import CONTROL, known_issue, promised
from model_jobs import (Cluster, agent_on, charged, compile_model,  # noqa: F401
                        cut_agents, drop, model, own_cache, record, steps)
from whole_job import suspended

FIXED_PORTS = ["--ports", "21000-21009"]


def paused_agent(host):
    return suspended([] if CONTROL else [agent_on(host)])


def kill_agent(host):
    if not CONTROL:
        agent_on(host).kill()


def cut_two_collectors(hosts):
    """Returns the functions that bring them back."""
    return [] if CONTROL else [drop(host, "tcp dport 21000-21009") for host in hosts[1:]]


def length_ns(lastin, number, *flags):
    done = lastin.run("why", "step", number, *flags, "--json", status=None)
    return charged(json_lines(done.stdout), "duration_ns")


@known_issue("restart-renames-the-steps-call")
def test_steps_go_on_after_a_restart_where_two_calls_share_their_inner_frames(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("restart_renames_the_steps_call"), 600)
    job.says("step 350")
    kill_agent(hosts[1])
    job.finish()
    lengths_ns = [length_ns(lastin, 550), length_ns(lastin, 550, "--step-at", "cfl_check")]
    with promised():
        assert min(lengths_ns) > 300e6


@known_issue("rebuild-then-restart-ends-steps")
def test_steps_go_on_after_a_restart_where_the_program_was_built_again(lastin):
    hosts = Cluster(lastin, 2)
    job = hosts.start(compile_model(lastin.folder, "rebuild_then_restart_ends_steps"), 600)
    job.says("step 100")
    compile_model(lastin.folder, "rebuild_then_restart_ends_steps")
    job.says("step 350")
    kill_agent(hosts[1])
    job.finish()
    late_ns = length_ns(lastin, 550)
    with promised():
        assert late_ns > 300e6


@known_issue("restart-ends-step-at-halo")
def test_steps_named_by_a_halo_go_on_after_a_restart(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("restart_ends_step_at_halo"), 800)
    job.says("two thirds")
    kill_agent(hosts[1])
    job.finish()
    late_ns = length_ns(lastin, 750, "--step-at", "MPI_Waitall")
    with promised():
        assert late_ns > 300e6


@known_issue("restart-forgets-open-marks")
def test_a_long_marked_step_survives_a_restart_late_in_it(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("restart_forgets_open_marks"))
    for number in 10, 20:
        job.says(f"late in step {number}")
        kill_agent(hosts[1])
    job.finish()
    found = steps(lastin)
    with promised():
        assert list(found) == list(range(1, 21))


@known_issue("agent-pause-excuses-the-late-rank")
def test_a_rank_that_is_late_while_its_agent_is_paused_is_still_the_cause(lastin, model):
    hosts = Cluster(lastin, 1)
    job = hosts.start(model("agent_pause_excuses_the_late_rank"), ranks=[4])
    job.says("step 400")
    with paused_agent(hosts[0]):
        job.says("step 460")
    job.finish()
    [late] = lastin.json("why", "world", 429)
    with promised():
        assert late["state"] == "dropped" or late["cause"]["kind"] == "unknown" or (
            late["cause"]["node"], late["cause"]["scope"]) == (2, "node")


@known_issue("cut-blames-sleeping-waiter")
def test_a_rank_that_sleeps_while_it_waits_is_not_blamed_after_a_cut(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("cut_blames_sleeping_waiter"), 700)
    job.says("step 150")
    heal = cut_agents(hosts[1])
    job.says("step 150" if CONTROL else "step 650")
    heal()
    job.finish()
    wrong = [row["generation"] for row in lastin.json("list", "world")[19::20]
             for cause in row.get("causes", []) if cause["node"] == 0
             and cause["kind"] in ("op", "relay") and cause["excess_ns"] > 50e6]
    with promised():
        assert len(wrong) <= 1


@known_issue("outage-gives-step-later-steps-causes")
def test_a_step_without_a_collective_keeps_its_own_chain_after_a_pause(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("outage_gives_step_later_steps_causes"), 2100)
    for number in range(100, 1800, 400):
        job.says(f"step {number}")
        with paused_agent(hosts[1]):
            job.says(f"step {number + 300}")
    job.finish()
    found = list(steps(lastin, "--chains").values())[10:-1]
    foreign = [step["generation"] for step in found
               if any(link["duration_ns"] > step["duration_ns"] + 50e6 for link in step["chain"])]
    top = lastin.json("top", "--by", "rank")
    with promised():
        assert len(foreign) <= 3 and charged(top) < found[-1]["triggered_ns"]


@known_issue("pause-charges-healthy-rank-standing")
def test_another_hosts_pause_gives_a_healthy_rank_no_standing_excess(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("pause_charges_healthy_rank_standing"))
    job.says("step 100")
    with paused_agent(hosts[1]):
        job.says("step 850")
    job.finish()
    usual_s = {int(words[1]): float(words[2]) for words in map(str.split, job.lines())
               if words[:1] == ["usual"]}
    standing_s = charged(lastin.json("top", "--by", "rank"), "standing_ns", node=0) / 1e9
    with promised():
        assert standing_s < max(usual_s[0] - usual_s[1], 0) + 0.1


@known_issue("pause-loses-off-cpu-time")
def test_time_off_the_cpu_during_an_agents_pause_is_counted_or_not_known(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("pause_loses_off_cpu_time"), 800)
    job.says("step 100")
    with paused_agent(hosts[1]):
        job.says("step 750")
    job.finish()
    [rank] = [row for row in lastin.json("profile", "--by", "rank") if row["node"] == 1]
    with promised():
        assert rank["off_cpu_ns"] is None or rank["off_cpu_ns"] > 0.8 * rank["work_ns"]


@known_issue("pause-renames-communicator")
def test_an_agents_pause_changes_no_communicators_name(lastin, model):
    hosts = Cluster(lastin, 2)
    job = hosts.start(model("pause_renames_communicator"), ranks=[2, 2])
    job.says("ready")
    time.sleep(1)
    with paused_agent(hosts[1]):
        (lastin.folder / "go").touch()
        time.sleep(0.6)
    job.finish()
    names = sorted(row["barrier"] for row in lastin.json("barriers"))
    with promised():
        assert names == ["column.rank0", "column.rank2", "world"]


@known_issue("early-outage-picks-wrong-loop")
def test_an_early_pause_does_not_change_whose_steps_are_shown(lastin, model):
    hosts = Cluster(lastin, 5)
    job = hosts.start(model("early_outage_picks_wrong_loop"), 160)
    job.says("loop")
    time.sleep(2)
    with paused_agent(hosts[4]):
        time.sleep(6)
    job.finish()
    found = steps(lastin)
    with promised():
        assert len(found) == 160 and found[120]["duration_ns"] > 1e9


@known_issue("full-buffer-loses-marks-in-silence")
def test_no_step_that_ran_reads_as_after_the_runs_end(lastin, model):
    hosts = Cluster(lastin, 3)
    job = hosts.start(model("marked_steps"), 800, flags=[*FIXED_PORTS, "--buffer-records", 50])
    job.says("step 100")
    cut_two_collectors(hosts)
    job.finish()
    for file in lastin.folder.glob("*.undelivered"):
        hosts.hub.run("recover", file)
    rows = json_lines(lastin.run("list", "step", "--to", 800, "--json", status=None).stdout)
    with promised():
        assert rows and not [row["generation"] for row in rows
                             if row.get("reason_code") == "run_ended" and row["state"] == "pending"]
