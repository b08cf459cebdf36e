"""Open bugs in which, on lastin's runtime or the C API, a wait on the path has the wrong link."""

import time
from pathlib import Path

import psutil
from conftest import free_ports
from known_issues import CONTROL, known_issue, promised
from live_run import lockstep, replay_node, two_machines, wait_for_saved
from model_jobs import charged, drop, runtime_model, steps
from whole_job import suspended


def start(lastin, nodes, name, *words, flags=()):
    return lastin.start("run", "-n", nodes, *flags, "--", runtime_model(name), *words)


def run(lastin, nodes, name, *words):
    """Returns its steps."""
    lastin.run("run", "-n", nodes, "--", runtime_model(name), *words)
    return list(steps(lastin).values())


def pause(seconds, *pids):
    with suspended([psutil.Process(int(pid)) for pid in pids]):
        time.sleep(seconds)


def slow_steps(lastin, least_s):
    return [step for step in steps(lastin).values() if step["duration_ns"] > least_s * 1e9]


def culprits(found):
    return {step["cause"] and (step["cause"]["op"], step["cause"]["node"]) for step in found}


def on_each(machines, lastin, command, *words):
    hosts = ",".join(f"{one.address}:{port}" for one, port in zip(machines, free_ports(2)))
    flags = ["--hosts", hosts, "--key-file", lastin.key_file()]
    return [machine.start(command, *flags, "--host-index", index, *words)
            for index, machine in enumerate(machines)]


def cut(near, far, seconds):
    """Nothing that `far` sends arrives."""
    heal = drop(near, f"ip saddr {far.address}")
    time.sleep(seconds)
    heal()


@known_issue("background-op-takes-main-threads-delay")
def test_a_late_background_op_does_not_take_the_main_threads_delay(lastin):
    late = run(lastin, 3, "background_op_takes_main_threads_delay", CONTROL)[30::30]
    with promised():
        assert culprits(late) == {("(main)", 1)}


@known_issue("wait-on-a-future-blames-the-waiter")
def test_a_wait_on_a_future_leads_to_the_late_op(lastin):
    late = run(lastin, 4, "wait_on_a_future_blames_the_waiter", CONTROL)[40::20]
    with promised():
        assert culprits(late) == {("compute", 1)}


@known_issue("occasional-ops-in-a-row-have-no-cause")
def test_two_occasional_ops_in_a_row_are_the_cause(lastin):
    late = run(lastin, 4, "occasional_ops_in_a_row_have_no_cause", 1 if CONTROL else 2)[20::20]
    with promised():
        for step in late:
            assert charged(step["causes"], "excess_ns", op="write_field") > 45e6


@known_issue("worker-numbers-shrink-a-hogs-cost")
def test_a_hogs_cost_does_not_depend_on_its_workers_number(lastin):
    late = run(lastin, 1, "worker_numbers_shrink_a_hogs_cost", 0 if CONTROL else 16)[60:85]
    late = [step for step in late if step["duration_ns"] > 35e6]
    lost_ns = charged(late, "duration_ns") - charged(late, "usual_ns")
    with promised():
        assert sum(charged(step["causes"], "excess_ns", op="dump") for step in late) > 0.6 * lost_ns


@known_issue("pause-at-the-start-has-no-cause")
def test_a_node_that_is_paused_at_the_start_is_the_first_steps_cause(lastin):
    job = start(lastin, 4, "pause_at_the_start_has_no_cause", CONTROL)
    node = job.stdout.readline()
    time.sleep(0.4)
    pause(2, node)
    assert job.wait(60) == 0
    first = steps(lastin)[0]
    with promised():
        assert charged(first["causes"], "excess_ns", node=2) > first["duration_ns"] / 2


@known_issue("paused-gatherer-blames-a-sender")
def test_a_paused_node_whose_socket_fills_is_the_cause(lastin):
    room = min(int(Path("/proc/sys/net/core/rmem_max").read_text()), 4 << 20)
    senders = 2 * room // 80_000 + 2
    job = start(lastin, senders + 1, "paused_gatherer_blames_a_sender", 4 if CONTROL else 100)
    for gatherer in job.stdout:
        pause(1.5, gatherer)
    assert job.wait(60) == 0
    slow = slow_steps(lastin, 1.3)
    with promised():
        assert {step["cause"] and step["cause"]["node"] for step in slow} == {senders}


@known_issue("paused-output-node-has-no-cause")
def test_a_paused_node_that_holds_its_senders_back_is_the_cause(lastin):
    job = start(lastin, 3, "paused_output_node_has_no_cause", CONTROL)
    output_node = job.stdout.readline()
    time.sleep(1.3)
    pause(1.5, output_node)
    assert job.wait(60) == 0
    slowest = max(steps(lastin).values(), key=lambda step: step["duration_ns"])
    with promised():
        assert charged(slowest["causes"], "excess_ns", node=2) > 0.7e9


@known_issue("second-paused-combiner-is-lost")
def test_both_paused_nodes_on_an_arrivals_way_up_are_charged(lastin):
    """Node 3's arrival passes nodes 2, 1 and 0."""
    job = start(lastin, 4, "second_paused_combiner_is_lost", flags=["--fan-in", 1])
    for _ in range(3):
        pids = dict(map(int, job.stdout.readline().split()) for _ in range(2))
        with suspended([psutil.Process(pids[0])]):
            pause(1.1, *([] if CONTROL else [pids[1]]))
            time.sleep(1)
    assert job.wait(60) == 0
    slow = slow_steps(lastin, 1)
    lost_ns = sum(step["duration_ns"] - 200e6 for step in slow)
    with promised():
        assert sum(charged(step["causes"], "excess_ns", node=node)
                   for step in slow for node in (0, 1)) > 0.8 * lost_ns


@known_issue("suspended-run-blames-a-node-in-a-seldom-barrier")
def test_a_stop_of_the_whole_run_is_no_nodes_fault_in_a_seldom_barrier(lastin):
    job = lastin.start("replay", lastin.workload({
        "nodes": 4, "steps": 15_001, "groups": {"solver": [0, 0]},
        "barriers": {"step": "all", "restart": "all"},
        "ops": [
            {"name": "solve", "on": "solver", "us": 400, "after": [{"barrier": "step", "lag": 1}]},
            {"name": "advect", "us": 20, "after": [{"op": "solve", "node": 0}], "arrive": "step"},
            {"name": "write", "every": 500 if CONTROL else 15_000, "us": 100,
             "after": [{"op": "advect"}], "arrive": "restart"}]}))
    nodes = [replay_node(job, node).pid for node in range(4)]
    wait_for_saved(lastin, 1000)
    pause(3, *nodes)
    assert job.wait(90) == 0
    blamed = [cause for name in ("step", "restart") for row in lastin.json("list", name)
              for cause in row["causes"] if cause["excess_ns"] > 1.5e9
              and cause["scope"] == "node" and cause["kind"] != "unknown"]
    with promised():
        assert not blamed


@known_issue("hidden-delay-is-a-cause-across-a-barrier")
def test_a_delay_that_a_cut_hides_is_no_cause_after_another_barrier(lastin):
    machines = two_machines(lastin)
    jobs = on_each(machines, lastin, "run", "-n", 4, "--",
                   runtime_model("hidden_delay_is_a_cause_across_a_barrier"), CONTROL)
    for _ in jobs[0].stdout:
        cut(*machines, 1.5)
    assert [job.wait(60) for job in jobs] == [0, 0]
    slow = slow_steps(lastin, 1.4)
    assert slow
    with promised():
        for step in slow:
            assert charged(step["causes"], "excess_ns", kind="op") < 0.5e9


@known_issue("cut-charged-for-each-open-generation")
def test_a_cut_is_charged_once_however_many_generations_were_open(lastin):
    workload = lockstep(4, 500, us=10_000)
    workload["ops"][0]["after"][0]["lag"] = 1 if CONTROL else 8
    machines = two_machines(lastin)
    jobs = on_each(machines, lastin, "replay", lastin.workload(workload))
    wait_for_saved(lastin, 50)
    cut(*machines, 1)
    assert [job.wait(60) for job in jobs] == [0, 0]
    lost_ns = sum(step["duration_ns"] - 10e6 for step in slow_steps(lastin, 0.1))
    top = lastin.json("top", "--by", "op")
    with promised():
        assert 0.5 * lost_ns < charged(top, kind="message") < 1.5 * lost_ns


@known_issue("lost-bystander-drops-other-barriers-records")
def test_a_lost_node_that_no_chain_passes_costs_no_record(lastin):
    workload = lockstep(6, 2000, us=25_000, groups={"ocean": [1, 4]}, barriers={"step": "ocean"})
    workload["ops"][0].update(on="ocean", jitter_us=500)
    job = lastin.start("replay", lastin.workload(workload), "--node-timeout", 10, "--grace", 1)
    bystander = replay_node(job, 5 if CONTROL else 0)
    wait_for_saved(lastin, 40)
    bystander.suspend()
    assert job.wait(60) != 0
    [barrier] = lastin.json("barriers")
    with promised():
        assert barrier["dropped"] + barrier["pending"] <= 10


@known_issue("computing-between-polls-hides-a-slow-node")
def test_a_slow_node_is_charged_though_the_others_compute_until_it_comes(lastin):
    lastin.run("run", "-n", 3, "--", runtime_model("computing_between_polls"), CONTROL)
    top = lastin.json("top", "--by", "node")
    with promised():
        assert charged(top, node=1) > 1e9  # Of 2 s.


@known_issue("error-text-adds-a-reason-node")
def test_an_ops_own_error_names_no_further_node(lastin):
    text = "no data" if CONTROL else "no data; node 2 failed: to send it"
    lastin.run("run", "-n", 3, "--", runtime_model("failing_op"), text, status=None)
    [lost] = lastin.json("why", "step", 5)
    with promised():
        assert lost["reason_nodes"] == "1"
