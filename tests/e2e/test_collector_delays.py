"""One slow, frozen or dead collector costs readers nothing, and two away are reported promptly."""

import signal
import time

import pytest
from conftest import wait_until
from live_run import SANITIZED, saved, wait_for_saved
from standing import RATE, Collectors, finish_cleanly, listing, record, result_of, start_load


def state_of(lastin, collectors, slot):
    return lastin.json("status", *collectors.flags, status=None)[slot]["state"]


@pytest.mark.parametrize("peer", ["up", "frozen"])
def test_a_restart_on_a_slow_disk_takes_two_seconds_whatever_it_holds(lastin, peer):
    collectors = Collectors(lastin).start().ready()
    for run in range(8):
        result_of(start_load(lastin, *collectors.flags, "--run", f"run{run}-", "--runs", 2,
                             "--barriers", 10, "--blind", rate=0, seconds=0.3))
    collectors.whole_again()
    collectors.kill(1, number=signal.SIGTERM)
    assert (collectors.folder(1) / "store.db").stat().st_size > 600_000
    if peer == "frozen":
        collectors.send(signal.SIGSTOP, 2)

    began = time.monotonic()
    log = collectors.start_on_faulty_disk(1, calls_a_second=100).processes[1].stderr
    next(line for line in log if line.endswith(" ready\n"))
    assert time.monotonic() - began < (4 if SANITIZED else 2)
    # It is one of only two now, while it checks all that it holds.
    collectors.send(signal.SIGSTOP, 2)
    load = start_load(lastin, *collectors.flags, "--buffer-records", 100, rate=40)
    wait_for_saved(lastin, 150, *collectors.flags, "--run", "load")
    finish_cleanly(load)


def slow_disk(collectors):
    collectors.limit_disk(10)


def frozen_disk(collectors):
    collectors.limit_disk(0)


def frozen(collectors):
    collectors.send(signal.SIGSTOP, 1)


def dead(collectors):
    collectors.kill(1)


@pytest.mark.parametrize("fault, state", [
    (slow_disk, "slow"), (frozen_disk, "slow"), (frozen, "down"), (dead, "down")])
def test_no_read_waits_for_one_sick_collector(lastin, fault, state):
    collectors = Collectors(lastin).start(0, 2).start_on_faulty_disk(1).ready()
    load = start_load(lastin, *collectors.flags, "--readers", 4)
    wait_for_saved(lastin, RATE // 4, *collectors.flags)
    fault(collectors)
    wait_until(lambda: state_of(lastin, collectors, 1) == state)
    wait_for_saved(lastin, saved(lastin, *collectors.flags) + 4 * RATE, *collectors.flags)
    reads = finish_cleanly(load)["reads"]
    assert reads["checked"] > 0 and reads["unsure"] == 0
    assert reads["max_ms"] < 2500 and (SANITIZED or reads["p99_ms"] < 100), reads


def test_disks_that_are_all_slow_are_not_taken_for_frozen_ones(lastin):
    collectors = Collectors(lastin)
    for slot in collectors.slots:
        collectors.start_on_faulty_disk(slot)
    generations = record(lastin, *collectors.ready().flags, generations=20_000)
    collectors.limit_disk(30)
    assert len(listing(lastin, *collectors.flags)) == generations


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_with_two_away_every_reading_command_says_so_within_two_seconds(lastin, number):
    collectors = Collectors(lastin).start().ready()
    for run in range(6):
        record(lastin, *collectors.flags, "--run", f"run{run}", generations=100)
    collectors.send(number, 1, 2)
    for command in (["runs"], ["status"], ["verify"], ["why", "step", 5],
                    *([*words, "--run", "run3"] for words in (
                        ["status"], ["barriers"], ["why", "step", 5], ["list", "step"], ["top"]))):
        began = time.monotonic()
        lastin.run(*command, *collectors.flags, status=3)
        assert time.monotonic() - began < (3 if SANITIZED else 2), command
