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


@known_issue("outage-changes-coupled-charges")
def test_a_fault_changes_no_charge_in_a_coupled_job():
    check("coupled/undelivered/top", 116)


@known_issue("pause-shortens-a-marked-step")
def test_a_pause_changes_no_steps_length():
    check("single/pause/steps", 2000152)


@known_issue("outage-moves-part-of-a-delay")
@pytest.mark.parametrize("name, seed", [("silent-peer/causes", 120), ("restart/causes", 1160)])
def test_an_agents_absence_changes_no_cause(name, seed):
    check(f"single/{name}", seed)


@known_issue("ended-job-misreads-its-last-steps")
@pytest.mark.parametrize("name, seed", [("steps", 296)])
def test_sigterm_changes_nothing_in_the_steps_before_it(name, seed):
    check(f"single/terminated/{name}", seed)


@known_issue("early-loss-changes-the-steps")
@pytest.mark.parametrize("name, seed", [
    ("single/full-buffer/steps", 1176), ("coupled/terminated/steps", 1116)])
def test_a_fault_in_the_first_seconds_leaves_the_same_steps(name, seed):
    check(name, seed)
