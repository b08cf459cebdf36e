"""Open bugs that runs in virtual time show."""

import json
import os
import subprocess

import requests
from bench import culprits
from conftest import BUILD, LASTIN
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import charged
from run_shapes import delay, simulate
from viewing import record, serve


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


@known_issue("coupled-gain-is-far-off")
def test_the_gains_of_models_that_run_side_by_side_are_what_mending_gives(tmp_path):
    figures = figures_of(tmp_path, "query_test", "All/CoupledGains.*/0", 10 if CONTROL else 25)
    misses = [int(figures[whose].split()[0]) for whose in ("ranks", "components")]
    with promised():
        assert misses == [0, 0]


@known_issue("gain-passes-its-upper-bound")
def test_mending_a_culprit_gains_no_more_than_it_cost_at_most():
    verdict = culprits.judge(LASTIN, 2112 if CONTROL else 2113)
    with promised():
        assert not verdict.undercharged()


@known_issue("close-rivals-leave-a-large-gain")
def test_a_node_has_no_gain_if_another_was_as_late_in_that_step(lastin):
    pairs = range(1 if CONTROL else 8)
    simulate(lastin, 16, 400, [delay(pair + offset, 30 + 15 * pair, us) for pair in pairs
                               for offset, us in ((0, 300_000), (8, 299_000))])
    top = lastin.json("top", "--by", "node")
    with promised():
        assert top[0]["gain_ns"] < 130e6  # It is 1 ms, and this is 2% of the run.


@known_issue("pause-is-charged-for-each-barrier")
def test_a_pause_that_held_up_two_barriers_is_charged_once(lastin):
    pause = {"kind": "pause", "node": 2, "at_us": 1_003_000, "us": 1_000_000}
    workload = lockstep(4, 400, us=10_000, workers=2, simulation={"faults": [pause]})
    if not CONTROL:
        workload["barriers"]["ice"] = "all"
        workload["ops"].append(
            {"name": "ice", "us": 5000, "arrive": "ice", "after": [{"barrier": "ice", "lag": 1}]})
    record(lastin, "a", workload, "--simulate")
    top = lastin.json("top", "--by", "node")
    with promised():
        assert 0.9e9 < charged(top, node=2) < 1.1e9


@known_issue("row-puts-standing-excess-in-few-steps")
def test_a_hosts_row_counts_the_steps_of_its_standing_excess(lastin):
    always = [] if CONTROL else [delay(0, [0, 1499], 100)]
    simulate(lastin, 8, 1500, [*always, *(delay(1, step, 200_000) for step in (100, 200, 300))])
    [host] = lastin.json("top", "--by", "host")
    with promised():
        assert host["steps"] > 3 or host["lost_ns"] < 1.05 * 600e6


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


@known_issue("narrow-columns-paint-imbalance-as-noise")
def test_an_always_slow_node_is_imbalance_in_the_columns_of_a_short_range(lastin):
    simulate(lastin, 4, 400, [delay(3, [0, 399], 5000)])
    [run] = lastin.json("runs")
    columns = requests.get(f"{serve(lastin)[1]}api/runs/{run['run']}/barriers/step/breakdown",
                           params={"from": 100, "to": 200 if CONTROL else 120},
                           timeout=60).json()["columns"]
    with promised():
        assert charged(columns, "imbalance_ns") > charged(columns, "noise_ns")
