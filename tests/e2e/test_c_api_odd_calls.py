"""Calls of the C API that come late, first, in a cancelled thread or after a failure."""

import pytest
from star_run import ODD_STEP, cause_of, odd_step, start_hosts
from star_run import star_program, tree_program  # noqa: F401

BRIEF_STOP_NS = 8_000_000


def test_a_root_that_arrives_long_after_its_op_is_the_one_that_was_waited_on(lastin, star):
    assert lastin.run("run", "-n", 3, "--", star, "late-arrival").stdout == ""
    record = odd_step(lastin)
    assert record["waited_on"]["node"] == 0 and 0 in record["last"]


def test_time_that_all_nodes_lose_between_ops_is_charged_to_no_node(lastin, tree):
    lastin.run("run", "-n", 4, "--", tree)
    cause = odd_step(lastin)["cause"]
    assert cause["scope"] == "all" and cause["excess_ns"] > 500e6


@pytest.mark.parametrize("delay, cause", [("slow-op", ("op", 2)), ("slow-message", ("message", 1))])
def test_a_delay_is_found_at_the_first_message_between_two_nodes(lastin, star, delay, cause):
    lastin.run("run", "-n", 3, "--", star, delay, "acquainted")
    assert cause_of(odd_step(lastin)) == cause
    lastin.run("run", "-n", 3, "--", star, delay)
    record = odd_step(lastin)
    assert cause_of(record) == cause and record["cause"]["excess_ns"] > 200e6


@pytest.mark.parametrize("delay, cause", [("slow-op", ("op", 2)), ("slow-message", ("message", 1))])
def test_a_delay_is_found_at_the_first_message_between_two_hosts(lastin, star, delay, cause):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, delay)
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    assert cause_of(record) == cause and record["cause"]["excess_ns"] > 200e6


@pytest.mark.fault
def test_a_brief_stop_of_a_reader_is_not_charged_to_the_sender(lastin, star):
    printed = lastin.run("run", "-n", 3, "--", star, "brief-stop", "acquainted").stdout
    times_ns = dict(map(int, line.split()) for line in printed.splitlines())
    [record] = lastin.json("why", "step", ODD_STEP)
    assert ("message", "node") not in {(one["kind"], one["scope"]) for one in record["causes"]}
    waits_ns = [link["wait_ns"] for link in record["chain"]
                if (link["node"], link["delayed_by"]) == (2, "message")]
    # The path misses the stop only if the machine has held another node up for longer.
    on_the_path = waits_ns or times_ns[2] > max(times_ns[0], times_ns[1])
    named_ns = sum(one["excess_ns"] for one in record["causes"] if not on_the_path
                   or (one["kind"], one["node"]) in {("unknown", 2), ("relay", 2)})
    assert named_ns > BRIEF_STOP_NS / 2, (times_ns, record)


def test_a_node_that_sends_long_after_its_op_is_blamed_and_not_the_link(lastin, star):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, "late-send", "acquainted")
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    assert cause_of(record) == ("relay", 1)


def test_a_thread_that_is_cancelled_in_a_call_does_not_abort_the_program(lastin, star):
    done = lastin.run("run", "-n", 3, "--grace", 0, "--", star, "cancel", status=None)
    assert done.returncode == 0, done.stderr


def test_right_calls_are_not_invalid_after_profiling_has_failed_elsewhere(lastin, star):
    output = lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    assert "other options" in output
    assert "invalid" not in output
    # That would be invalid if it overtook the news.
    assert "a record is empty" not in output


def test_a_program_that_outlives_its_profiling_reads_incomplete(lastin, star):
    assert "other options" in lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    [run] = lastin.json("runs")
    assert run["state"] == "incomplete"


def test_a_node_that_fails_after_profiling_has_ended_is_named(lastin, star):
    script = '"$0" dispute; [ $LASTIN_NODE != 2 ] || exit 3'
    done = lastin.run("run", "-n", 3, "--", "sh", "-c", script, star, status=3)
    assert "other options" in done.stdout
    assert "node 2 exited with status 3" in done.stderr


def test_host_0_gives_the_status_of_a_node_that_fails_after_profiling_has_ended(lastin, star):
    script = '"$0" dispute; [ $LASTIN_NODE != 2 ] || { sleep 10; exit 3; }'
    hosts = start_hosts(lastin, 3, "-n", 3, "--", "sh", "-c", script, star)
    statuses = [host.wait(60) for host in hosts]
    assert statuses[2] == 3
    assert statuses[0] == 3
