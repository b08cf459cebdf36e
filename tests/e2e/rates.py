"""The one way to hold a rate on real processes, such as "95% of delays are named".

A fixed sample either fails a good product often or passes a bad one, so each case has a sequential
test: jobs are run until its misses cross a bound. Every trial counts, so none is a rerun.
CONTRIBUTING.md says how often each claim passes at each true rate.
"""

import enum
import os
from collections import defaultdict
from dataclasses import dataclass, field

SANITIZER = os.environ.get("LASTIN_SANITIZER", "")


class Verdict(enum.Enum):
    RIGHT = "right"
    # No cause, `unknown`, or the right rank with the wrong thread, state or stack.
    MISS = "miss"
    # The rank that is named lost under half of what it was charged.
    WRONG = "wrong"
    # The witness shows no one answer. The record has no say in that.
    VOID = "void"
    # Void, and the witness shows that a hypervisor's stall is why. Not for fault tests.
    STOLEN = "stolen"


@dataclass(frozen=True)
class Trial:
    verdict: Verdict
    evidence: object  # For the failure's message: the field at fault, the witness and the record.
    case: str = ""


@dataclass(frozen=True)
class Claim:
    """With m misses in n trials it passes once m <= (n - least) / per_miss. It fails once
    m >= 5 + n / per_miss, or at `most` trials."""

    percent: int
    least: int
    per_miss: int
    most: int

    def passes(self, misses, trials):
        return misses * self.per_miss <= trials - self.least

    def fails(self, misses, trials):
        return (misses - 5) * self.per_miss >= trials or trials >= self.most


RATE_99 = Claim(99, least=500, per_miss=125, most=4_000)
RATE_95 = Claim(95, least=100, per_miss=20, most=600)


@dataclass
class Tally:
    """One case's trials, up to the one with which it passed."""

    claim: Claim
    judged: int = 0
    missed: list = field(default_factory=list)
    void: list = field(default_factory=list)
    stolen: list = field(default_factory=list)
    passed: bool = False

    def add(self, trial):
        if self.passed:
            return
        if trial.verdict is Verdict.STOLEN:
            self.stolen.append(trial)
            require(len(self.stolen) <= self.claim.most, "the machine stalls too much", self.stolen)
            return
        if trial.verdict is Verdict.VOID:
            self.void.append(trial)
            # From here on, not even the longest test could bring the share down to a fifth.
            require(4 * len(self.void) <= self.claim.most, "too many trials are void", self.void)
            return
        self.judged += 1
        if trial.verdict is Verdict.MISS:
            self.missed.append(trial)
        counts = len(self.missed), self.judged
        self.passed = self.claim.passes(*counts)
        require(self.passed or not self.claim.fails(*counts),
                f"{counts[0]} misses in {counts[1]} trials is under {self.claim.percent}%",
                self.missed)
        require(not self.passed or 4 * len(self.void) <= self.judged,
                f"{len(self.void)} trials are void beside {self.judged} that count", self.void)


def require(holds, complaint, trials):
    if not holds:
        raise AssertionError("\n".join([
            f"{SANITIZER or 'release'} build: {complaint}",
            *(f"{trial.case} {trial.verdict.value}: {trial.evidence}" for trial in trials[-10:])]))


def check_no_wrong_answer(trials):
    wrong = [trial for trial in trials if trial.verdict is Verdict.WRONG]
    require(not wrong, f"{len(wrong)} wrong answers in {len(trials)} trials", wrong)


def check_rate(claim, run_job):
    """Calls `run_job()`, which gives a new job's trials, until every case among them has passed.

    Any wrong answer fails. A sanitizer's build runs one job, and is not held to the rate."""
    tallies = defaultdict(lambda: Tally(claim))
    while not tallies or not all(tally.passed for tally in tallies.values()):
        trials = list(run_job())
        check_no_wrong_answer(trials)
        if SANITIZER:
            require(any(trial.verdict is Verdict.RIGHT for trial in trials),
                    f"none of {len(trials)} trials is right", trials)
            return
        waiting = {case for case, tally in tallies.items() if not tally.passed}
        require(trials and (not waiting or waiting & {trial.case for trial in trials}),
                f"a job has no trial of {sorted(waiting) or 'any case'}", [])
        for trial in trials:
            tallies[trial.case].add(trial)
