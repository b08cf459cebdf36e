"""Open bugs of runtimes on the C API."""

from conftest import json_lines, wait_until
from known_issues import known_issue, promised
from star_run import ODD_STEP, star_program, start_hosts, tree_program  # noqa: F401


def steps_of(lastin, tree, *words):
    lastin.run("run", "-n", 4, "--", tree, *words)
    steps = lastin.json("list", "step")
    assert [step["state"] for step in steps] == ["saved"] * 100
    return steps


def charged_to_nodes(step):
    return [cause for cause in step["causes"]
            if cause["kind"] != "unknown" and cause["scope"] == "node"]


def slow_step_near_the_odd_one(steps):
    slow = max(steps[ODD_STEP - 2:ODD_STEP + 2], key=lambda step: step["duration_ns"])
    assert slow["duration_ns"] > 800e6
    return slow


@known_issue("lazy-reader-blames-combiners")
def test_an_op_that_is_slow_on_all_nodes_is_not_put_on_a_combiner_that_reads_late(lastin, tree):
    slow = slow_step_near_the_odd_one(steps_of(lastin, tree, "split", "slow-op"))
    with promised():
        assert all(cause["excess_ns"] < 500e6 for cause in charged_to_nodes(slow))


@known_issue("second-send-is-always-a-stall")
def test_sends_that_all_nodes_make_alike_in_every_step_are_no_cause(lastin, tree):
    steps = steps_of(lastin, tree, "halos")
    blamed = [step for step in steps if any(
        cause["op"] == "(send)" and cause["typical_ns"] < 1e6 for cause in step["causes"])]
    with promised():
        assert len(blamed) < 20


@known_issue("pause-at-first-trigger-has-no-cause")
def test_a_node_that_is_paused_when_its_first_trigger_comes_is_blamed(lastin, tree):
    step = steps_of(lastin, tree, "direct", "stop-at-first")[1]
    assert step["duration_ns"] > 2e9
    with promised():
        assert any(cause["node"] == 3 and cause["excess_ns"] > 1e9 for cause in step["causes"])


@known_issue("status-names-nodes-that-arrived")
def test_status_names_only_the_hung_root_though_it_has_not_read_its_children(lastin, tree):
    lastin.start("run", "-n", 4, "--", tree, "hung-root")

    def awaited():
        rows = json_lines(lastin.run("status", "--json", status=None).stdout)
        return [row["waiting_for"] for row in rows
                if row.get("generation") == ODD_STEP and row["waiting_for"]]

    wait_until(awaited)
    with promised():
        wait_until(lambda: awaited() == ["1"], 4)


@known_issue("c-api-timeout-reads-failed")
def test_a_program_that_outlives_a_timeout_reads_incomplete(lastin, tree):
    lastin.run("run", "-n", 4, "--node-timeout", 2, "--", tree, "stop")
    [run] = lastin.json("runs")
    assert run["state"] != "ended"
    with promised():
        assert run["state"] == "incomplete"


@known_issue("later-failure-put-on-earlier-node")
def test_a_node_that_fails_after_profiling_has_ended_is_named(lastin, star):
    script = '"$0" dispute; [ $LASTIN_NODE != 2 ] || exit 3'
    done = lastin.run("run", "-n", 3, "--", "sh", "-c", script, star, status=3)
    assert "other options" in done.stdout
    with promised():
        assert "node 2 exited with status 3" in done.stderr


@known_issue("host-0-stops-waiting-after-profiling-ends")
def test_host_0_gives_the_status_of_a_node_that_fails_after_profiling_has_ended(lastin, star):
    script = '"$0" dispute; [ $LASTIN_NODE != 2 ] || { sleep 10; exit 3; }'
    hosts = start_hosts(lastin, 3, "-n", 3, "--", "sh", "-c", script, star)
    statuses = [host.wait(60) for host in hosts]
    assert statuses[2] == 3
    with promised():
        assert statuses[0] == 3
