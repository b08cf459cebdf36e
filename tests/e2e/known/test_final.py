"""Open bugs in which a simulated job's answer differs after a fault (tests/less_evidence)."""

import subprocess

import pytest
from conftest import BUILD
from known_issues import known_issue, promised


def check(name, seed):
    done = subprocess.run([BUILD / "bin" / "less_evidence", "--only", name, "--first", str(seed),
                           "--seeds", "1"], capture_output=True, text=True)
    assert done.returncode in (0, 1) and f"{name}: " in done.stdout, done.stderr
    with promised():
        assert done.returncode == 0, done.stdout


@known_issue("outage-adds-a-cause")
def test_an_agents_absence_adds_no_cause():
    check("single/restart/causes", 4000816)


@known_issue("restart-splits-seldom-work")
def test_a_restart_leaves_an_op_its_cost():
    check("single/restart/top", 5002000)


@known_issue("undelivered-totals-add-work")
def test_records_that_await_recover_add_nothing_to_a_ranks_work():
    check("single/undelivered/profile", 5001832)


@known_issue("cut-changes-the-component")
def test_a_silent_host_leaves_named_steps_with_the_same_component():
    check("coupled/silent-peer/steps", 5001428)


@known_issue("pause-charges-namesake-ops")
def test_a_pause_charges_no_healthy_rank():
    check("single/pause/top", 5001088)


@known_issue("estimated-steps-can-be-too-many")
def test_steps_after_dropped_ones_keep_their_numbers():
    check("single/full-buffer/steps", 4000096)


@known_issue("ended-job-misreads-its-last-steps")
@pytest.mark.parametrize("name, seed", [("steps", 296)])
def test_sigterm_changes_nothing_in_the_steps_before_it(name, seed):
    check(f"single/terminated/{name}", seed)


@known_issue("early-loss-changes-the-steps")
def test_a_fault_in_the_first_seconds_leaves_the_same_steps():
    check("coupled/terminated/steps", 1116)
