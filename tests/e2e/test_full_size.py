"""Tests that take the whole machine. ctest runs nothing beside this file."""

import statistics

from bench import accuracy
from conftest import CORES, json_lines, wait_until
from live_run import SAMPLE_NODE, SANITIZED, check_totals, saved
from rates import RATE_95, Trial, Verdict, check_rate


def test_arrivals_half_a_microsecond_apart_are_told_apart(lastin):
    """By the driver's own readings of CLOCK_MONOTONIC, which the runtime neither sees nor uses.

    A pair that the machine placed further apart is too easy to count, and a closer one is void.
    The driver reads before its op returns, so it cannot prove the other node a wrong answer.
    """
    places = [accuracy.Placement(step, (step % 2, 1 - step % 2), 0.5) for step in range(200)]
    workload = lastin.workload(accuracy.workload(2, places, 4000, 1, one_clock=True))
    margins_ns = []

    def run_job():
        lastin.run("replay", workload, "--truth", "truth.jsonl")
        truth = json_lines((lastin.folder / "truth.jsonl").read_text())
        ready = {row["generation"]: row["ready"] for row in truth}
        trials = []
        for place, record in zip(places, lastin.json("list", "step"), strict=True):
            pair = accuracy.Trial(place, ready[place.step], record, 0)
            evidence = {"truth": pair.ready, "ready_last": record["ready_last"]}
            if not pair.placed():
                if pair.ready[0][1] - pair.ready[1][1] < 1000 * place.gap_us:
                    trials.append(Trial(Verdict.VOID, evidence))
            elif record["ready_last"] == [pair.later]:
                trials.append(Trial(Verdict.RIGHT, evidence))
                margins_ns.append(record["margin_ns"])
            else:
                trials.append(Trial(Verdict.MISS, evidence))
        return trials

    check_rate(RATE_95, lambda: wait_until(run_job, 120, "a pair placed as asked"))
    assert 400 <= statistics.median(margins_ns) <= 600


def test_run_starts_many_nodes_and_records_them(lastin):
    nodes = 1000 if CORES >= 32 and not SANITIZED else 40
    check_totals(lastin.run("run", "-n", nodes, "--", SAMPLE_NODE, 10).stdout, nodes, 10)
    assert saved(lastin) == 10
