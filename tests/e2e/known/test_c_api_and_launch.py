"""Open bugs of the C API."""

from known_issues import known_issue, promised
from star_run import cause_of, odd_step, star_program, start_hosts  # noqa: F401


@known_issue("first-message-loses-the-delay")
def test_a_delay_is_found_at_the_first_message_between_two_hosts(lastin, star):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, "slow-op")
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == ("op", 2) and record["cause"]["excess_ns"] > 200e6
