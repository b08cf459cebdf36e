"""`lastin replay` on real processes: what it runs, what it reports and what it leaves."""

import os
import pty

import pytest
from conftest import BUILD, LASTIN, json_lines, wait_until
from live_run import FOREVER, lockstep, replay_node, saved, wait_for_saved

MS = 1_000_000


def truth(lastin, workload, *flags):
    """Each generation's true ready times, as {(barrier, generation): {node: ns}}."""
    lastin.run("replay", lastin.workload(workload), "--truth", "truth.jsonl", *flags)
    rows = json_lines((lastin.folder / "truth.jsonl").read_text())
    for row in rows:
        assert row["ready"] == sorted(row["ready"], key=lambda pair: -pair[1])
        assert all(returned[1] > ready[1] for returned, ready in zip(row["returned"], row["ready"]))
    return {(row["barrier"], row["generation"]): dict(row["ready"]) for row in rows}


def test_the_store_answers_after_the_run_and_blames_a_delay_behind_a_message(lastin):
    workload = {
        "nodes": 8, "steps": 400, "barriers": {"step": "all"},
        "clocks": {"offset_us": 50, "drift_ppm": 20},
        "ops": [
            {"name": "advect", "us": 3000, "after": [{"barrier": "step", "lag": 1}]},
            {"name": "halo", "us": 200, "arrive": "step",
             "after": [{"op": "advect", "offset": -1}]},
        ],
        "delays": [{"op": "advect", "node": 5, "step": 390, "us": 500_000}],
    }
    [summary] = lastin.json("replay", lastin.workload(workload))
    assert summary["steps"] == summary["saved"] == 400
    assert summary["dropped"] == summary["undelivered"] == 0
    assert summary["mean_step_ns"] >= 3.2 * MS + 490 * MS / 360
    assert summary["p99_step_ns"] >= 3.2 * MS

    rows = lastin.json("list", "step")
    assert [(row["generation"], row["state"]) for row in rows] == [(g, "saved") for g in range(400)]
    [why] = lastin.json("why", "step", 390)
    assert (why["cause"]["node"], why["cause"]["op"]) == (5, "advect")


def test_the_store_answers_during_the_run(lastin):
    lastin.start("replay", lastin.workload(lockstep(4, FOREVER)))
    wait_for_saved(lastin, 20)
    assert [row["state"] for row in lastin.json("list", "step", "--to", 19)] == ["saved"] * 20
    [future] = lastin.json("why", "step", FOREVER - 1)
    assert future["state"] == "pending" and future["reason"] and "last" not in future


def test_every_kind_of_wait_holds_an_op_back(lastin):
    def waiter(name, on, wait, **more):
        return {"name": name, "on": on, "after": [wait], "arrive": name, **more}

    ops = [
        {"name": "source", "on": "left", "us": 100, "arrive": "source"},
        waiter("same", "left", {"op": "source"}),
        waiter("offset", "right", {"op": "source", "offset": -4}),
        waiter("fixed", "all", {"op": "source", "node": 1, "lag": 2}),
        waiter("rare", "right", {"barrier": "source", "lag": 1}, every=3),
    ]
    ready = truth(lastin, {
        "nodes": 7, "steps": 12, "workers": 2, "groups": {"left": [0, 2], "right": [3, 6]},
        "barriers": {op["name"]: op["on"] for op in ops}, "ops": ops,
        "delays": [{"op": "source", "node": 1, "step": [0, 11], "us": 20_000}],
    })
    assert len(ready) == 4 * 12 + 4
    for step in range(12):
        source = ready["source", step]
        assert source[1] >= (step + 1) * 20.1 * MS
        assert all(ready["same", step][node] >= source[node] for node in range(3))
        assert all(ready["offset", step][node] >= source[(node - 4) % 3] for node in range(3, 7))
        if step + 2 < 12:
            assert min(ready["fixed", step + 2].values()) >= source[1]
        if step % 3 == 2 and step < 11:
            assert min(ready["rare", (step + 1) // 3].values()) >= max(source.values())


def test_an_op_waits_for_nothing_else(lastin):
    ready = truth(lastin, {
        "nodes": 1, "steps": 50, "workers": 2, "barriers": {"slow": "all", "quick": "all"},
        "ops": [{"name": "slow", "after": [{"op": "quick"}], "arrive": "slow"},
                {"name": "quick", "us": 10, "arrive": "quick"}],
        "delays": [{"op": "slow", "node": 0, "step": 0, "us": 2_000_000}],
    })
    assert ready["quick", 49][0] < ready["slow", 0][0]


@pytest.mark.parametrize("wait", [{"op": "work", "lag": 30_000}, {"op": "free"}])
def test_messages_sent_far_ahead_do_not_stop_the_run(lastin, wait):
    workload = lockstep(2, 31_000, us=0)
    workload["ops"][0]["after"] += [{**wait, "offset": 1}, {"op": "work", "offset": 1, "lag": 1}]
    workload["ops"].append({"name": "free"})
    [summary] = lastin.json("replay", lastin.workload(workload), "--profile", "off")
    assert summary["steps"] == 31_000
    assert not (lastin.folder / "lastin-data").exists()


def lateness_of_placed_arrivals_ns(lastin):
    ends = {step: 300_000 + 20_000 * step for step in range(41)}
    delays = [{"op": "work", "node": 1, "step": step, "end_us": us} for step, us in ends.items()]
    ready = truth(lastin, lockstep(2, len(ends), us=0, delays=delays))
    return [ready["step", step][1] - 1000 * us for step, us in ends.items()]


def test_no_arrival_comes_before_its_end_us(lastin):
    assert min(lateness_of_placed_arrivals_ns(lastin)) >= 0


def test_a_node_writes_no_log_and_its_memory_is_flat(lastin):
    workload = lockstep(3, FOREVER, us=0)
    workload["ops"].append({"name": "halo", "after": [{"op": "work", "offset": 1}]})
    launcher = lastin.start("replay", lastin.workload(workload), "--truth", "truth.jsonl")
    nodes = [replay_node(launcher, node) for node in range(3)]
    # A stall can deepen a queue once, so any stretch may be the flat one. But a leak can hide in
    # freed memory for 30,000 generations, so a stretch is 300,000, at under a byte for each.
    growing = {node: [] for node in nodes}
    while growing and saved(lastin) < 1_000_000:
        wait_for_saved(lastin, saved(lastin) + 30_000)
        for node, sizes in list(growing.items()):
            sizes.append(node.memory_info().rss)
            if len(sizes) > 10 and sizes[-1] - sizes[-11] < 300_000:
                del growing[node]
    assert not growing
    for node in nodes:
        assert node.open_files() == [] and node.io_counters().write_bytes == 0
    assert sorted(os.listdir(lastin.folder)) == ["lastin-data", "truth.jsonl", "workload.json"]


def run_within(lastin, limit_mb, *args):
    """`lastin replay ARGS` must work under this cap, or say that it lacks memory."""
    process = lastin.spawn("prlimit", f"--as={limit_mb << 20}", LASTIN, "replay", *args)
    errors = process.communicate(timeout=120)[1]
    assert process.returncode in (0, 1, 2), (limit_mb, errors)
    assert process.returncode == 0 or "memory" in errors, (limit_mb, errors)
    assert all(line.startswith("lastin: ") for line in errors.splitlines()), (limit_mb, errors)
    return process.returncode


@pytest.mark.parametrize("start, repeated, end", [
    ('{"delays": [', "0,", "0]}"),
    ("", "[", ""),
    ('{"nodes": 1, "steps": 1, "ops": [{"name": "a"}], "simulation": {"a": "', "a", '"}}'),
], ids=["long list", "deep list", "long text"])
def test_memory_cap_and_a_file_of_240_mb(lastin, start, repeated, end):
    path = lastin.folder / "large.json"
    path.write_text(start + repeated * (240_000_000 // len(repeated)) + end)
    for limit_mb in (300, 700):
        assert run_within(lastin, limit_mb, path, "--simulate") != 0
    # With no cap it takes no more, so a cap that kills without warning is not reached either.
    process = lastin.start("replay", path, "--simulate")
    _, status, usage = os.wait4(process.pid, 0)
    assert os.waitstatus_to_exitcode(status) == 2 and usage.ru_maxrss * 1024 < 2e9
    path.unlink()


@pytest.mark.parametrize("nodes, flags", [
    (4, []), (4, ["--simulate"]), (1024, ["--simulate", "--threads", 8])])
def test_memory_cap_too_low_to_run(lastin, nodes, flags):
    path = lastin.workload(lockstep(nodes, 5, us=100, workers=4))
    statuses = [run_within(lastin, limit_mb, path, "--store", f"store{limit_mb}", *flags)
                for limit_mb in (26, 32, 40, 48, 56, 80, 4096)]
    assert statuses[-1] == 0


def test_memory_cap_with_room_for_the_records_stops_nothing(lastin):
    """A node needs 25 MB, but malloc would set 64 aside for each of its threads."""
    done = lastin.run("run", "-n", 2, "--",
                      "prlimit", f"--as={100 << 20}", BUILD / "bin" / "many_barriers")
    assert "recording stopped" not in done.stderr


def test_progress_shows_on_a_terminal_only(lastin):
    workload = lastin.workload(lockstep(2, 300))
    assert lastin.run("replay", workload).stderr == ""
    screen, terminal = pty.openpty()
    lastin.run("replay", workload, stderr=terminal)
    assert wait_until(lambda: b" of 300 (" in os.read(screen, 4096))
    os.close(screen)
    os.close(terminal)
