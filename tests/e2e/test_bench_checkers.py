"""The benchmarks' own judges must be right, and must be able to fail."""

import json
import os
import socket
import sys
import time

import pytest

from bench import causes, held_up, stamping
from bench.critical_path import Place, StepModel, Unsupported
from bench.figures import Interval, percent
from conftest import BUILD, ROOT, free_ports
from examples.corrin import corrin
from live_run import start_collectors

MS = 1_000_000


def model_with(*delays):
    """Node 0 works 10 ms. Node 1 works 2 ms, and node 2 works 3 ms once node 1 is done."""
    start = [{"barrier": "step", "lag": 1}]
    return StepModel({
        "nodes": 3, "steps": 2, "barriers": {"step": "all"},
        "groups": {"a": [0, 0], "b": [1, 1], "c": [2, 2]},
        "ops": [{"name": "long", "on": "a", "us": 10_000, "after": start, "arrive": "step"},
                {"name": "feed", "on": "b", "us": 2000, "after": start, "arrive": "step"},
                {"name": "use", "on": "c", "us": 3000, "arrive": "step",
                 "after": [{"op": "feed", "offset": 0}]}],
        "delays": [dict(zip(("op", "node", "step", "us"), delay)) for delay in delays],
    }, margin_ns=MS // 2)


@pytest.mark.parametrize("delays, place, gain_ms", [
    ([("feed", 1, 0, 8000)], Place.CRITICAL, 3),
    ([("feed", 1, 0, 5200)], Place.DOUBTFUL, 0),
    ([("feed", 1, 0, 4000)], Place.HIDDEN, 0),
    ([("feed", 1, 0, 4000), ("feed", 1, [0, 1], 4000)], Place.CRITICAL, 3),
    ([("feed", 1, 0, 8000), ("long", 0, [0, 1], 4000)], Place.HIDDEN, 0),
    ([("feed", 1, 0, 4000), ("use", 2, 0, 3000)], Place.CRITICAL, 2),
])
def test_the_largest_delay_is_placed(delays, place, gain_ms):
    model = model_with(*delays)
    truth = model.judge(model.delays_in(0)[0], 0)
    assert (truth.delay.task, truth.place, truth.gain_ns) == (("feed", 1), place, gain_ms * MS)


@pytest.mark.parametrize("truly_last, place", [(0, Place.OVERTAKEN), (2, Place.CRITICAL)])
def test_the_true_clock_shows_a_delay_that_was_overtaken(truly_last, place):
    model = model_with(("feed", 1, 0, 8000))
    assert model.judge(model.delays_in(0)[0], 0, truly_last).place == place


def record(cause, *links):
    return {"generation": 0, "state": "saved", "duration_ns": 13 * MS,
            "cause": cause and dict(zip(("op", "node", "excess_ns"), cause), kind="op"),
            "chain": [dict(zip(("op", "node", "duration_ns", "typical_ns", "delayed_by"), link),
                           wait_ns=0) for link in links]}


USE = ("use", 2, 3 * MS, 3 * MS, "message")
FEED = ("feed", 1, 10 * MS, 2 * MS, "barrier")


@pytest.mark.parametrize("answer, found, unexplained", [
    (record(("feed", 1, 8 * MS), USE, FEED), 1, 0),
    (record(("use", 2, 9 * MS), USE, FEED), 0, 0),
    (record(("use", 2, 1 * MS), USE, FEED), 0, 1),
    (record(None, USE, FEED), 0, 1),
    (record(("long", 0, 4 * MS), ("long", 0, 14 * MS, 10 * MS, "barrier")), 0, 0),
    (record(("long", 0, 1 * MS), ("long", 0, 11 * MS, 10 * MS, "barrier")), 0, 1),
])
def test_only_a_large_enough_stall_excuses_a_miss(answer, found, unexplained):
    score = causes.score_of(model_with(("feed", 1, 0, 8000)), [answer], 5 * MS)
    assert score.found_by_messages[1] == found
    assert score.misses[causes.UNEXPLAINED] == unexplained
    assert score.report(steps=1) == (not unexplained)
    assert not score.report(steps=2)


def test_a_pipeline_is_refused():
    workload = corrin.workload(8, 10)
    workload["ops"][0]["after"][0]["lag"] = 2
    with pytest.raises(Unsupported):
        StepModel(workload, 0)


@pytest.mark.parametrize("nodes", [3, 16, 1000])
def test_corrin_has_its_rate_and_its_share_of_delays(nodes):
    workload = corrin.workload(nodes, 2400)
    assert sum(last - first + 1 for first, last in workload["groups"].values()) == nodes
    slow, *one_offs = workload["delays"]
    assert slow["step"] == [0, 2399]
    assert len({delay["step"] for delay in one_offs}) == 120
    ocean = [op for op in workload["ops"] if op["on"] == "ocean"]
    assert sum(op["us"] + op["jitter_us"] for op in ocean) + slow["us"] == pytest.approx(25e3, 0.01)


def test_the_probe_sees_another_sockets_stamping():
    rx_software = 1 << 3
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
        other.setsockopt(socket.SOL_SOCKET, stamping.SO_TIMESTAMPING, rx_software)
        deadline = time.monotonic() + 10
        while not stamping.is_on():
            assert time.monotonic() < deadline


def test_the_slowdown_is_measured_over_two_hosts(lastin):
    store = start_collectors(lastin)
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    command = [sys.executable, "-m", "bench.overhead", "--case", "4,sleep,40", "--rounds", 2,
               "--seconds", 0.25, *store, "--hosts", hosts, "--host-index"]
    env = {**os.environ, "PYTHONPATH": str(ROOT), "LASTIN_BUILD": str(BUILD)}
    benches = [lastin.spawn(*command, index, env=env) for index in (0, 1)]
    first, second = (bench.communicate(timeout=120)[0] for bench in benches)
    assert "| 20 of 20 |" in first and "|" not in second
    # Other tests may keep stamping on, which is the only failure allowed.
    assert [bench.returncode for bench in benches] == ["Not valid" in x for x in (first, second)]
    assert [(run["nodes"], run["saved"]) for run in lastin.json("runs", *store)] == [(4, 10)] * 2


def test_a_delay_held_its_step_up_only_if_all_else_was_earlier():
    model = model_with()
    runs = {("long", 0): (0, 10_000), ("feed", 1): (0, 9_000), ("use", 2): (9_000, 12_000)}
    assert held_up.held_up(model, runs, ("feed", 1), 2_000)
    assert not held_up.held_up(model, runs, ("feed", 1), 2_001)
    assert not held_up.held_up(model, runs, ("long", 0), 0)


def test_two_hosts_log_every_op_of_their_delayed_steps(lastin):
    store = start_collectors(lastin)
    *ports, clock = free_ports(3)
    workload = corrin.workload(4, 20, delayed_share=0.1)
    (lastin.folder / "w.json").write_text(json.dumps(workload))
    command = [sys.executable, "-m", "bench.op_logs", "w.json", "--clock", f"127.0.0.1:{clock}",
               *store, "--hosts", ",".join(f"127.0.0.1:{port}" for port in ports), "--host-index"]
    env = {**os.environ, "PYTHONPATH": str(ROOT), "LASTIN_BUILD": str(BUILD)}
    benches = [lastin.spawn(*command, index, env=env) for index in (0, 1)]
    lines = [line for bench in benches for line in bench.communicate(timeout=120)[0].splitlines()]
    machines, steps = held_up.read_logs(lines, [op["name"] for op in workload["ops"]])
    assert [len(machine["edges_us"]) for machine in machines] == [20, 20]
    for delay in workload["delays"][1:]:
        runs = steps.pop(delay["step"])
        began_us, ended_us = runs[delay["op"], delay["node"]]
        assert len(runs) == 3 * 4 and ended_us - began_us > delay["us"]
    assert not steps


def test_the_pace_is_taken_from_the_last_arrival_on_any_machine(capsys):
    def machine(median_us, latest_us, end_us, stolen):
        starts_us = range(0, 210_000, 10_000)
        return {"edges_us": [(at + median_us, at + latest_us, at + end_us) for at in starts_us],
                "stolen_s": [[at, stolen * at / 1e6] for at in starts_us], "round_trip_ns": 0}

    held_up.show_pace([machine(0, 500, 8_000, 0), machine(200, 1_000, 7_000, 0.25)])
    whole = next(line for line in capsys.readouterr().out.splitlines() if "1 to 20" in line)
    assert whole.replace("|", " ").split()[3:] == ["10.0", "2.1", "3.0", "25.0%"]


def test_figures():
    interval = Interval.of([1, 2, 3])
    assert (interval.mean, interval.high) == (2, pytest.approx(2 + 4.303 / 3 ** 0.5, abs=1e-3))
    assert percent(9999, 10_000) == "99.9%"
