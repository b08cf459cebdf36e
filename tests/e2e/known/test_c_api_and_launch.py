"""Open bugs of the C API and of the launchers."""

import os
import signal
import subprocess

import pytest
from conftest import BUILD, ROOT, free_ports
from known_issues import known_issue, promised
from live_run import FOREVER, SAMPLE_NODE, family, wait_for_saved

ODD_STEP = 40


@pytest.fixture(scope="session")
def star(tmp_path_factory):
    program = tmp_path_factory.mktemp("programs") / "star"
    sanitizer = os.environ.get("LASTIN_SANITIZER")
    subprocess.run(
        ["cc", "-pthread", *([f"-fsanitize={sanitizer}"] if sanitizer else []),
         f"-I{ROOT}/include", ROOT / "tests/capi/star.c", "-o", program, f"-L{BUILD}/lib",
         f"-Wl,-rpath,{BUILD}/lib", "-llastin"], check=True)
    return program


def odd_step(lastin):
    [record] = lastin.json("why", "step", ODD_STEP)
    assert record["state"] == "saved" and record["duration_ns"] > 300e6
    return record


def cause_of(record):
    return record["cause"] and (record["cause"]["kind"], record["cause"]["node"])


def start_hosts(lastin, count, *args):
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(count))
    flags = ["--key-file", lastin.key_file(), "--hosts", hosts, "--host-index"]
    return [lastin.start("run", *flags, index, *args) for index in range(count)]


@known_issue("late-arrival-names-another-node")
def test_a_root_that_arrives_long_after_its_op_is_the_one_that_was_waited_on(lastin, star):
    assert lastin.run("run", "-n", 3, "--", star, "late-arrival").stdout == ""
    record = odd_step(lastin)
    with promised():
        assert record["waited_on"]["node"] == 0 and 0 in record["last"]


@known_issue("first-message-loses-the-delay")
@pytest.mark.parametrize("delay, cause", [("slow-op", ("op", 2)), ("slow-message", ("message", 1))])
def test_a_delay_is_found_at_the_first_message_between_two_nodes(lastin, star, delay, cause):
    lastin.run("run", "-n", 3, "--", star, delay, "acquainted")
    assert cause_of(odd_step(lastin)) == cause
    lastin.run("run", "-n", 3, "--", star, delay)
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == cause and record["cause"]["excess_ns"] > 200e6


@known_issue("late-send-blames-the-network")
def test_a_node_that_sends_long_after_its_op_is_blamed_and_not_the_link(lastin, star):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, "late-send", "acquainted")
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == ("relay", 1)


@known_issue("suspended-run-blocks-its-store")
def test_a_run_is_saved_while_another_in_its_store_is_suspended(lastin):
    first = lastin.start("run", "-n", 1, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1)
    processes = family(first)
    first.send_signal(signal.SIGSTOP)
    for process in processes:
        process.suspend()
    try:
        done = lastin.run("run", "-n", 2, "--", SAMPLE_NODE, 5)
    finally:
        for process in processes:
            process.resume()
    with promised():
        assert not list(lastin.folder.glob("*.undelivered")), done.stderr


@known_issue("cancelled-thread-aborts")
def test_a_thread_that_is_cancelled_in_a_call_does_not_abort_the_program(lastin, star):
    done = lastin.run("run", "-n", 3, "--grace", 0, "--", star, "cancel", status=None)
    with promised():
        assert done.returncode == 0, done.stderr


@known_issue("profiling-failure-reads-failed")
def test_a_program_that_outlives_its_profiling_reads_incomplete(lastin, star):
    assert "other options" in lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    [run] = lastin.json("runs")
    with promised():
        assert run["state"] == "incomplete"


@known_issue("empty-record-reads-invalid", always=False)
def test_right_calls_are_not_invalid_after_profiling_has_failed_elsewhere(lastin, star):
    output = lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    assert "other options" in output
    with promised():
        assert "invalid" not in output
