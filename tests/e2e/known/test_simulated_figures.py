"""Open bugs that runs in virtual time show."""

import json
import os
import subprocess

from bench import culprits
from conftest import BUILD, LASTIN
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import charged
from viewing import record


def figures_of(folder, program, test, seeds):
    """What a GoogleTest case records."""
    report = folder / "report.json"
    subprocess.run([BUILD / "bin" / program, f"--gtest_filter={test}",
                    f"--gtest_output=json:{report}"],
                   env={**os.environ, "LASTIN_SEEDS": str(seeds)}, check=True)
    return json.loads(report.read_text())["testsuites"][0]["testsuite"][0]


@known_issue("healthy-routine-is-given-as-sure")
def test_a_healthy_routine_is_never_given_as_sure(tmp_path):
    wrong = int(figures_of(tmp_path, "agent_test", "DelayPlace.AHealthyRoutine*", 1)["wrong"])
    with promised():
        assert wrong == 0


@known_issue("rival-behind-halos-leaves-a-large-gain")
def test_a_gain_allows_for_a_rival_that_is_slow_in_another_op(tmp_path):
    figures = figures_of(tmp_path, "query_test", "UnevenOpsAmidHalos.*", 7 if CONTROL else 15)
    with promised():
        assert int(figures["too_high"]) == 0


@known_issue("turns-of-components-read-as-delays")
def test_a_wait_for_another_components_turn_is_no_unknown_delay(tmp_path):
    figures = figures_of(tmp_path, "query_test", "ComponentGains.OfModelsInTurns*",
                         2 if CONTROL else 6)
    with promised():
        assert int(figures["unknown_ms"]) < 100


@known_issue("gain-passes-its-upper-bound")
def test_mending_a_culprit_gains_no_more_than_it_cost_at_most():
    verdict = culprits.judge(LASTIN, 2112 if CONTROL else 2113)
    with promised():
        assert not verdict.undercharged()


@known_issue("range-holds-hidden-work-outside-it")
def test_a_nodes_work_in_a_range_holds_no_hidden_delay_from_before_it(lastin):
    workload = lockstep(4, 400, us=10_000, groups={"ocean": [0, 1], "ice": [2, 3]}, delays=[
        {"op": "ice", "node": 3, "step": [200, 249] if CONTROL else [0, 49], "us": 8000}])
    [work] = workload["ops"]
    workload["ops"] = [{**work, "on": "ocean"}, {**work, "on": "ice", "name": "ice", "us": 1000}]
    record(lastin, "a", workload, "--simulate")
    nodes = lastin.json("profile", "--by", "node", "--from", 50, "--to", 89)
    with promised():
        assert charged(nodes, "work_ns", node=3) < 1.25 * 40e6


@known_issue("early-coupled-output-is-not-named")
def test_another_components_early_output_is_named(tmp_path):
    named_ms = int(figures_of(tmp_path, "agent_test", "CoupledOutput.Early*", 1)["named_ms"])
    with promised():
        assert named_ms > 75  # Of 100.


@known_issue("pause-of-two-nodes-adds-standing-excess")
def test_a_pause_of_two_nodes_is_charged_once(lastin):
    pauses = [{"kind": "pause", "node": node, "at_us": 657_466, "us": 1_066_000}
              for node in ((2,) if CONTROL else (2, 3))]
    periods = {"output3": 12, "output2": 64, "output1": 4}
    ops = [*({"name": name, "us": 10, "every": every, "arrive": name, "after": [{"op": "work"}]}
             for name, every in periods.items()),
           {"name": "work", "us": 5000, "jitter_us": 50, "arrive": "step",
            "after": [{"barrier": name, "lag": 8} for name in ("step", "output2")]}]
    record(lastin, "a", {
        "nodes": 4, "steps": 240, "seed": 109_367, "ops": ops,
        "barriers": dict.fromkeys(["step", *periods], "all"),
        "simulation": {"nodes_per_host": 2, "faults": pauses}}, "--simulate")
    top = lastin.json("top", "--by", "op")
    with promised():
        assert charged(top) < 1.15 * 1.066e9


@known_issue("late-witness-misses-the-suspension")
def test_a_cut_as_a_suspended_run_resumes_puts_the_suspension_on_no_node(lastin):
    faults = [{"kind": "pause", "node": node, "at_us": 2e6, "us": 1e6} for node in range(12)]
    if not CONTROL:
        faults.append({"kind": "cut", "node": 11, "at_us": 2e6, "us": 2.5e6})
    workload = lockstep(12, 150, us=2000,
                        delays=[{"op": "work", "node": 2, "step": [0, 149], "us": 20_000}])
    record(lastin, "a", {**workload, "simulation": {"nodes_per_host": 3, "faults": faults}},
           "--simulate")
    most_ns = max(charged(step["causes"], "excess_ns", kind="op", scope="node")
                  for step in lastin.json("list", "step"))
    with promised():
        assert most_ns < 0.5e9


@known_issue("two-spells-of-all-read-always-slow")
def test_two_spells_of_all_ranks_are_recurring(tmp_path):
    figures = figures_of(tmp_path, "query_test", "Drift.TwoSpells*", 1)
    with promised():
        assert figures["pattern"] == "recurring"
