"""Open bugs that runs in virtual time show."""

import json
import os
import subprocess

from bench import culprits
from conftest import BUILD, LASTIN
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep
from model_jobs import charged
from run_shapes import delay, simulate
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
