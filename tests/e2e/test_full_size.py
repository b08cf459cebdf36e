"""Tests that take the whole machine. ctest runs nothing beside this file."""

import os

from conftest import BUILD, CORES, json_lines, wait_until
from live_run import RETURN_NS, SAMPLE_NODE, SANITIZED, check_totals, saved

TIE_NS = 100


def test_ends_on_one_clock_are_a_tie_within_the_time_to_return_and_told_apart_beyond(lastin):
    """Each op's end lies between a reading in its body and one after the runtime has left it.

    Every pair is judged by what those prove, so a stall of the machine can only cost a pair."""
    judged = {"tie": 0, "apart": 0}

    def run_job():
        lastin.run("run", "-n", 2, "--", BUILD / "bin" / "placed_ends")
        logs = [json_lines((lastin.folder / f"ends-{node}").read_text()) for node in range(2)]
        for *ends, record in zip(*logs, lastin.json("list", "step"), strict=True):
            evidence = ends, record["ready_last"]
            for node, ((from_ns, to_ns), (other_from_ns, other_to_ns)) in enumerate(
                    [ends, ends[::-1]]):
                if other_to_ns - from_ns <= RETURN_NS + TIE_NS:
                    assert node in record["ready_last"], evidence
                    judged["tie"] += other_from_ns - from_ns > 5 * TIE_NS
                elif other_from_ns - to_ns > RETURN_NS + TIE_NS:
                    assert record["ready_last"] == [1 - node], evidence
                    judged["apart"] += other_from_ns - to_ns < RETURN_NS + 5 * TIE_NS
        return SANITIZED or min(judged.values()) >= 10

    wait_until(run_job, 120, "pairs on both sides of the limit")


def test_run_starts_many_nodes_and_records_them(lastin):
    nodes = 1000 if CORES >= 32 and not SANITIZED else 40
    check_totals(lastin.run("run", "-n", nodes, "--", SAMPLE_NODE, 10).stdout, nodes, 10)
    assert saved(lastin) == 10


def test_a_burst_is_saved_whole(lastin):
    """Only collectors that fall a whole buffer behind may cost any of it."""
    cores = sorted(os.sched_getaffinity(0))[-4:]
    lastin.run("run", "-n", 4, "--", SAMPLE_NODE.with_name("burst"),
               preexec_fn=lambda: os.sched_setaffinity(0, cores))
    [barrier] = lastin.json("barriers")
    assert {gap["reason_code"] for gap in barrier["gaps"]} <= {"collectors_unavailable"}, barrier
    assert barrier["state"] == "ended" and not barrier["more_gaps"], barrier
    assert barrier["saved"] >= 65_536 and barrier["saved"] + barrier["dropped"] == 300_000, barrier
