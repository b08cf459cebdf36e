"""The sequential test passes a product that beats its claim, and fails one that does not."""

import itertools
from collections import Counter

import pytest

import rates
from rates import RATE_95, RATE_99, Trial, Verdict

RIGHT, MISS, WRONG, VOID, STOLEN = (Trial(verdict, "") for verdict in Verdict)


def chance_to_fail(claim, rate):
    """Exact, for independent misses."""
    undecided, failed = {0: 1.0}, 0.0
    for trials in range(1, claim.most + 1):
        reached = Counter()
        for misses, chance in undecided.items():
            reached[misses] += chance * rate
            reached[misses + 1] += chance * (1 - rate)
        undecided = {misses: chance for misses, chance in reached.items()
                     if not claim.passes(misses, trials)}
        for misses in [misses for misses in undecided if claim.fails(misses, trials)]:
            failed += undecided.pop(misses)
    assert not undecided
    return failed


@pytest.mark.parametrize("claim, rate, chance", [
    (RATE_99, 0.998, 0), (RATE_99, 0.995, 0.02), (RATE_99, 0.99, 0.87), (RATE_99, 0.985, 0.997),
    (RATE_95, 0.99, 0), (RATE_95, 0.975, 0.004), (RATE_95, 0.95, 0.66), (RATE_95, 0.93, 0.98)])
def test_how_often_it_fails(claim, rate, chance):
    assert chance_to_fail(claim, rate) == pytest.approx(chance, abs=0.005)


@pytest.fixture
def jobs_needed(monkeypatch):
    """The last of the jobs is repeated."""
    def count(*jobs, sanitizer=""):
        monkeypatch.setattr(rates, "SANITIZER", sanitizer)
        begun = itertools.count()
        rates.check_rate(RATE_95, lambda: jobs[min(next(begun), len(jobs) - 1)])
        return next(begun)
    return count


def test_a_miss_takes_twenty_more_trials(jobs_needed):
    assert jobs_needed([RIGHT] * 10) == 10
    assert jobs_needed([MISS] + [RIGHT] * 9, [RIGHT] * 10) == 12


def test_void_trials_do_not_count(jobs_needed):
    assert jobs_needed([VOID] + [RIGHT] * 5) == 20


def test_trials_lost_to_a_hypervisor_count_for_nothing_and_are_not_held_to_a_fifth(jobs_needed):
    assert jobs_needed([STOLEN] * 5 + [VOID] + [RIGHT] * 5) == 20


@pytest.mark.parametrize("job, complaint", [
    ([RIGHT] * 200 + [WRONG], "1 wrong answers"),
    ([RIGHT] * 9 + [MISS], "is under 95%"),
    ([RIGHT] * 1000 + [Trial(Verdict.MISS, "", "a rare case")], "is under 95%"),
    ([VOID, RIGHT, RIGHT, RIGHT], "are void"),
    ([VOID], "are void"),
    ([STOLEN] * 5 + [VOID, RIGHT, RIGHT, RIGHT], "are void"),
    ([STOLEN], "stalls too much"),
    ([], "no trial")])
def test_what_fails(jobs_needed, job, complaint):
    with pytest.raises(AssertionError, match=complaint):
        jobs_needed(job)


def test_a_sanitizers_build_is_held_to_no_wrong_answer(jobs_needed):
    assert jobs_needed([RIGHT, MISS, VOID], sanitizer="thread") == 1
    for job in [RIGHT, WRONG], [MISS, VOID]:
        with pytest.raises(AssertionError, match="thread build"):
            jobs_needed(job, sanitizer="thread")
