"""Runtimes of plain threads and sockets, profiled through the C API."""

import collections
import os
import signal
import time

from conftest import BUILD, json_lines, wait_until

THREADS = BUILD / "bin" / "threads_example"
LAZY = BUILD / "bin" / "capi_lazy_nodes"
SHARED_QUEUE = BUILD / "bin" / "capi_shared_queue"
# Far beyond what a loaded machine adds to an op by itself.
DELAY_MS = 400


def run_threads(lastin, nodes, steps, delays, *flags):
    words = [word for delay in delays for word in (*delay, DELAY_MS)]
    done = lastin.run("run", "-n", nodes, *flags, "--", THREADS, steps, *words)
    assert done.stderr == ""
    return done


def all_saved(lastin, steps):
    rows = lastin.json("list", "step", "--chains")
    assert [(row["generation"], row["state"]) for row in rows] == [
        (step, "saved") for step in range(steps)]
    return rows


def cause_of(row):
    return row["cause"]["kind"], row["cause"]["op"], row["cause"]["node"]


def test_a_delay_is_named_among_the_threads_of_one_process(lastin):
    delays = [("advect", 0, 100), ("mix", 0, 110), ("edge", 0, 120)]
    run_threads(lastin, 1, 130, delays)
    rows = all_saved(lastin, 130)
    for op, node, step in delays:
        assert cause_of(rows[step]) == ("op", op, node)
        assert rows[step]["cause"]["excess_ns"] > 0.9 * DELAY_MS * 1e6
        assert rows[step]["cause"]["source"].startswith("threads.c:")
    assert [link["op"] for link in rows[100]["chain"]] == ["edge", "advect"]


def test_a_delay_is_named_across_processes_whose_own_tree_carries_the_record(lastin):
    delays = [("mix", 6, 100), ("edge", 1, 105), ("mix", 0, 110), ("advect", 4, 115)]
    done = run_threads(lastin, 7, 120, [*delays, ("edge", 5, 119)])
    rows = all_saved(lastin, 120)
    for op, node, step in delays:
        assert cause_of(rows[step]) == ("op", op, node)
        assert set(rows[step]["last"]) <= ({4, 5} if op == "advect" else {node})
    assert done.stdout == "the last step waited on node 5\n"
    assert "node 6, whose mix" in lastin.run("why", "step", 100).stdout


def test_a_tie_too_large_for_the_record_is_saved_whole(lastin):
    run_threads(lastin, 12, 10, [], "--tie-us", 1_000_000)
    for row in all_saved(lastin, 10):
        assert sorted(row["ready_last"]) == list(range(12))


def test_status_names_the_node_that_the_barrier_waits_for(lastin):
    lastin.start("run", "-n", 7, "--", THREADS, 10, "mix", 4, 5, 600_000)

    def waits_for_node_4():
        rows = json_lines(lastin.run("status", "--json", status=None).stdout)
        return [row for row in rows if row.get("waiting_for") == "4"]

    assert wait_until(waits_for_node_4)[0]["generation"] == 5


def test_nodes_that_read_messages_late_are_not_taken_for_slow_messages(lastin):
    # The root reads its child, and node 0 its feed, only after their own long op.
    delays = {100: (3, "work", 3), 110: (0, "work", 0), 120: (4, "feed", 0), 130: (1, "work", 1)}
    words = [word for step, (node, _, _) in delays.items() for word in (node, step)]
    done = lastin.run("run", "-n", 5, "--", LAZY, 140, *words)
    rows = all_saved(lastin, 140)
    for step, (node, op, last) in delays.items():
        assert cause_of(rows[step]) == ("op", op, node)
        assert rows[step]["last"] == [last]
    # A stall of the machine between an op and its send is a link too.
    links = [link for link in rows[120]["chain"] if link["op"] != "(send)"]
    assert [link["delayed_by"] for link in links] == ["message", "barrier"]
    # All five read the winner that was saved.
    assert collections.Counter(done.stdout.splitlines()) == {
        f"{row['generation']} {row['waited_on']['node']} {row['ready_last'][0]}": 5 for row in rows}


def test_a_paused_node_is_blamed_and_not_the_messages_that_it_could_not_read(lastin):
    note_pid = f'echo $$ > "{lastin.folder}/pid.$LASTIN_NODE"; exec "$0" 2000'
    run = lastin.start("run", "-n", 5, "--", "sh", "-c", note_pid, THREADS)
    wait_until(lambda: lastin.run("list", "step", "--json", status=None).stdout.count("saved") > 30)
    combiner = int((lastin.folder / "pid.1").read_text())
    for _ in range(6):
        os.kill(combiner, signal.SIGSTOP)
        time.sleep(0.9)
        os.kill(combiner, signal.SIGCONT)
        time.sleep(0.1)
    assert run.wait() == 0
    paused = [row for row in all_saved(lastin, 2000) if row["duration_ns"] > 800e6]
    assert [row["cause"]["node"] for row in paused] == [1] * 6


def test_an_op_that_keeps_a_worker_is_the_cause_before_it_has_ended(lastin):
    lastin.run("run", "-n", 1, "--", SHARED_QUEUE)
    row = all_saved(lastin, 30)[25]
    assert cause_of(row) == ("op", "output", 0)
    assert row["cause"]["excess_ns"] > 90e6


def test_running_out_of_memory_ends_the_recording_and_not_the_program(lastin):
    done = lastin.run("run", "-n", 1, "--", SHARED_QUEUE, "out of memory")
    assert "bad_alloc" in done.stdout
    assert [row["state"] for row in lastin.json("list", "step")][:28] == ["saved"] * 28
    assert "bad_alloc" in lastin.run("runs", "--json").stdout


def test_nodes_that_disagree_on_the_tree_are_told(lastin):
    done = lastin.run("run", "-n", 5, "--", LAZY, 0, status=1)
    assert 'node 1 made barrier "step" with other options than node 2' in done.stderr


def test_wrong_calls_get_a_code_and_lose_nothing(lastin):
    done = lastin.run("run", "-n", 1, "--", BUILD / "bin" / "capi_contract", status=None)
    assert done.returncode == 0, done.stdout
    assert "SKIPPED" not in done.stdout and "DISABLED" not in done.stdout
    assert [row["state"] for row in lastin.json("list", "misused")] == ["saved", "saved"]


def test_the_program_runs_with_profiling_off_and_without_a_launcher(lastin):
    assert run_threads(lastin, 3, 20, [], "--profile", "off").stdout == ""
    alone = lastin.spawn(THREADS, 5)
    assert "start it with `lastin run" in alone.communicate(timeout=60)[1]
    assert alone.returncode == 0
