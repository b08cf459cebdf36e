"""Open bugs in the causes of runs in virtual time."""

from bench import culprits
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import charged, steps
from test_simulated_figures import figures_of


def figure(folder, test, name):
    """From tests/agent/open_cause_bugs_test.cpp."""
    return int(figures_of(folder, "agent_test", f"OpenCauseBugs.{test}*", 1)[name])


def simulate(lastin, workload, *flags, status=0):
    lastin.run("replay", lastin.workload(workload), "--simulate", *flags, status=status)


def pause(node, at_us, us):
    return {"kind": "pause", "node": node, "at_us": at_us, "us": us}


@known_issue("long-cycle-hides-a-delay")
def test_a_delay_in_a_short_step_of_a_long_cycle_is_a_cause(tmp_path):
    charged_us = figure(tmp_path, "ADelayInAShortStep", "charged_us")
    with promised():
        assert charged_us > 4500  # Of 6 ms.


@known_issue("receiver-is-charged-after-its-call")
def test_a_peer_that_has_ended_its_nonblocking_exchange_is_not_charged(tmp_path):
    charged_rank = figure(tmp_path, "APeerOfANonblockingExchange", "charged_rank")
    with promised():
        assert charged_rank == 0


@known_issue("lone-ranks-rare-loop-has-no-cause")
def test_a_rare_loop_is_a_cause_with_one_rank_on_a_host(tmp_path):
    charged_us = figure(tmp_path, "ARareLoop", "charged_us")
    with promised():
        assert charged_us > 150_000  # Of 200 ms.


@known_issue("set-up-joins-a-nest-to-its-parent")
def test_a_delay_of_a_whole_nest_is_no_single_ranks(tmp_path):
    on_one_rank_us = figure(tmp_path, "ADelayOfANest", "on_one_rank_us")
    with promised():
        assert on_one_rank_us < 2500  # Of 10 ms.


@known_issue("meeting-member-is-always-a-cause")
def test_a_steadily_slower_member_is_no_cause_though_it_meets_the_others(tmp_path):
    charged_us = figure(tmp_path, "ASteadilySlowerMember", "charged_us")
    with promised():
        assert charged_us == 0


@known_issue("five-stages-make-dynamics-a-cause")
def test_usual_work_before_five_unmarked_stages_is_no_cause(tmp_path):
    charged_us = figure(tmp_path, "UsualWorkBeforeFive", "charged_us")
    with promised():
        assert charged_us == 0


@known_issue("repeated-op-hides-a-death-in-a-step")
def test_a_step_in_which_a_lagging_rank_died_is_not_whole(tmp_path):
    whole_steps = figure(tmp_path, "ALaggingRank", "whole_steps")
    with promised():
        assert whole_steps == 49


@known_issue("brief-stop-of-all-blames-a-node")
def test_a_brief_stop_of_all_nodes_is_no_single_ones(lastin):
    stops = [pause(node, 1_000_000 + stop * 827_300, 300_000 if CONTROL else 200_000)
             for stop in range(8) for node in range(4)]
    workload = lockstep(4, 600, us=1000, simulation={"faults": stops})
    workload["ops"][0]["jitter_us"] = 10_000
    simulate(lastin, workload)
    own_ns = max(charged(step["causes"], "excess_ns", scope="node")
                 for step in steps(lastin).values())
    with promised():
        assert own_ns < 20e6


@known_issue("lost-bystander-leaves-a-cause-unknown")
def test_a_frozen_node_that_no_chain_passes_hides_no_cause(lastin):
    """Node 0 is in neither barrier, but above both in the world's tree."""
    workload = {
        "nodes": 24, "steps": 2000, "groups": {"ocean": [1, 15], "air": [16, 23]},
        "barriers": {"step": "ocean", "air": "air"},
        "ops": [{"name": "advect", "on": "ocean", "us": 2000, "jitter_us": 500, "arrive": "step",
                 "after": [{"barrier": "step", "lag": 1}, {"op": "blow", "node": 19}]},
                {"name": "blow", "on": "air", "us": 5000, "jitter_us": 500, "arrive": "air",
                 "after": [{"barrier": "air", "lag": 1}]}],
        "delays": [{"op": "blow", "node": 19, "step": 600, "us": 50_000}],
        "simulation": {"faults": [pause(0, 4_000_000 if CONTROL else 1_500_000, 60_000_000)]}}
    simulate(lastin, workload, "--node-timeout", 4, status=1)
    causes = steps(lastin)[600]["causes"]
    with promised():
        assert charged(causes, "excess_ns", kind="op", node=19) > 40e6


@known_issue("brief-spell-in-series-has-a-low-gain")
def test_a_node_that_is_slow_in_series_with_another_has_its_gain(lastin):
    """Mending node 2 gains 2.3 ms in each step of the spell, since node 1 waits for its halo."""
    first, last = (0, 399) if CONTROL else (191, 290)
    simulate(lastin, {**culprits.healthy(8), "delays": [
        {"op": op, "node": node, "step": [first, last], "us": us}
        for op, node, us in (("advect", 2, 2350), ("correct", 1, 4600), ("advect", 4, 2330))]})
    gain_ns = charged(lastin.json("top", "--by", "node"), "gain_ns", node=2)
    with promised():
        assert gain_ns > 0.75 * (last - first + 1) * 2.3e6
