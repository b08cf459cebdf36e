"""Open bugs of the C API and of the launchers."""

import signal

from known_issues import known_issue, promised
from live_run import FOREVER, SAMPLE_NODE, family, wait_for_saved
from star_run import cause_of, odd_step, star_program, start_hosts  # noqa: F401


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


@known_issue("first-message-loses-the-delay")
def test_a_delay_is_found_at_the_first_message_between_two_hosts(lastin, star):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, "slow-op")
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == ("op", 2) and record["cause"]["excess_ns"] > 200e6
