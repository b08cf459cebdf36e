"""Open bugs in which, under MPI, a healthy op, state or file is named."""

import os
import threading
import time

from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, line_of, model, own_cache, record, ring, steps  # noqa: F401


def op_causes(step):
    return [cause for cause in step["causes"] if cause["kind"] == "op"]


def at_line(row, name, mark):
    return (row["source"] or "").endswith(f"{name}.c:{line_of(name, mark)}")


def ops_with_a_large_excess(lastin):
    return [row["op"] for row in lastin.json("top", "--by", "op")
            if row["kind"] == "op" and row["share"] > 0.15]


def serve_files(folder, names, answer):
    """Named pipes stand for files on a slow server. The model asks by a byte."""
    for name in "ask", *names:
        os.mkfifo(folder / name)
    ask = os.open(folder / "ask", os.O_RDWR)

    def serve():
        while True:
            answer(os.read(ask, 1))

    threading.Thread(target=serve, daemon=True).start()


@known_issue("busy-ranks-sleep-reads-running")
def test_the_sleep_of_a_rank_that_always_has_more_work_reads_blocked(lastin, model):
    record(lastin, 4, model("busy_ranks_sleep_reads_running"))
    states = [cause["state"] for number, step in steps(lastin).items()
              if number > 25 and number % 10 == 0
              for cause in op_causes(step)[:1] if cause["node"] == 1]
    with promised():
        assert states.count("running") <= 1


@known_issue("lasting-sleep-reads-running")
def test_a_sleep_in_twenty_steps_in_a_row_reads_blocked(lastin, model):
    record(lastin, 2, model("lasting_sleep_reads_running"))
    found, apart = steps(lastin), 5 if CONTROL else 1
    states = [cause["state"] for number in range(100, 100 + 20 * apart, apart)
              for cause in op_causes(found[number])[:1] if cause["node"] == 1]
    with promised():
        assert states.count("blocked") >= 15 and states.count("running") <= 1


@known_issue("healthy-sub-cycle-is-always-slow")
def test_a_sub_cycle_that_is_always_alike_has_no_excess(lastin, model):
    record(lastin, 4, model("healthy_sub_cycle_is_always_slow"))
    slow = ops_with_a_large_excess(lastin)
    with promised():
        assert not slow


@known_issue("three-stages-make-dynamics-a-cause")
def test_dynamics_before_three_stages_have_no_excess(lastin, model):
    record(lastin, 4, model("three_stages_make_dynamics_a_cause"))
    slow = ops_with_a_large_excess(lastin)
    with promised():
        assert not slow


@known_issue("linked-file-has-two-names")
def test_a_file_behind_a_link_is_charged_its_open_and_its_read(lastin, model):
    def answer(_):
        time.sleep(0.15)
        with open(lastin.folder / "real.nc", "wb") as file:
            time.sleep(0.15)
            file.write(b"x")

    serve_files(lastin.folder, ["real.nc"], answer)
    (lastin.folder / "link.nc").symlink_to("real.nc")
    record(lastin, 3, model("linked_file_has_two_names"), "real.nc" if CONTROL else "link.nc")
    files = lastin.json("top", "--by", "file")
    with promised():
        assert charged(files) > 0.8e9  # Of 1.2 s.


@known_issue("usual-file-blamed-for-other-delay")
def test_a_file_that_takes_its_usual_time_is_not_blamed(lastin, model):
    def answer(byte):
        name, seconds = ("log", 0.04) if byte == b"l" else ("forcing", 0.025)
        time.sleep(seconds)
        (lastin.folder / name).write_text("x")

    serve_files(lastin.folder, ["log", "forcing"], answer)
    log_ms = record(lastin, 3, model("usual_file_blamed_for_other_delay"), 1 - CONTROL)
    found = steps(lastin)
    blamed = [number for number in range(60, 241, 20) if log_ms[number - 1] < 45
              and ((found[number]["cause"] or {}).get("file") or "").endswith("/log")]
    with promised():
        assert len(blamed) <= 1


@known_issue("openmp-healthy-function-blamed")
def test_a_delay_in_one_parallel_region_is_not_put_on_the_next(lastin, model):
    record(lastin, 2, model("openmp_healthy_function_blamed", "-fopenmp"))
    wrong = [number for number, step in steps(lastin).items() if number % 10 == 0 and number > 40
             for cause in op_causes(step) if "physics" in cause["op"] and cause["excess_ns"] > 15e6]
    with promised():
        assert len(wrong) <= 1


@known_issue("periodic-work-is-put-on-the-next-op")
def test_periodic_work_is_not_put_on_the_short_op_after_it(lastin, model):
    name = "periodic_work_is_put_on_the_next_op"
    record(lastin, 4, model(name))
    wrong = [number for number, step in steps(lastin).items() if number % 4 == 0
             for cause in op_causes(step)
             if at_line(cause, name, "INNOCENT") and cause["excess_ns"] > 15e6]
    with promised():
        assert len(wrong) <= 3


@known_issue("probe-that-finds-mail-hides-the-cause")
def test_a_probe_that_finds_other_mail_does_not_end_a_wait(lastin, model):
    record(lastin, 2, model("probe_that_finds_mail_hides_the_cause"))
    found = steps(lastin)
    causes = [found[number]["cause"] for number in range(30, 400, 40)]
    named = [cause for cause in causes if cause and cause["kind"] in ("op", "relay")
             and cause["node"] == 1 and cause["excess_ns"] > 20e6]
    with promised():
        assert len(named) >= 8


@known_issue("slow-rank-in-solver-reads-as-waiting")
def test_a_rank_that_slows_down_in_short_ops_is_charged_its_cost(lastin, model):
    program = model("slow_rank_in_solver_reads_as_waiting")
    [mended_ms], [slow_ms] = (record(lastin, 4, program, pace, run=pace) for pace in ("1", "1.5"))
    top = lastin.json("top", "--by", "rank", "--run", "1.5")
    with promised():
        assert charged(top, node=2) / 1e6 > 0.6 * (slow_ms - mended_ms)


@known_issue("solver-time-goes-to-the-first-step")
def test_a_solver_keeps_its_time_in_the_profile(lastin, model):
    name = "solver_time_goes_to_the_first_step"
    for job in range(4):  # It depends on what the agent's first turns hold.
        [true_ms] = record(lastin, 4, model(name), run=f"job{job}")
        rows = [row for row in lastin.json("profile", "--limit", 100)
                if at_line(row, name, "SOLVER")]
        with promised():
            assert charged(rows, "path_ns") / 1e6 > 0.75 * true_ms


@known_issue("timer-in-poll-loop-is-work")
def test_a_loop_of_polls_with_a_timer_in_it_is_waiting(lastin, model):
    record(lastin, 2, model("timer_in_poll_loop_is_work"))
    waited_ms = float((lastin.folder / "truth").read_text())
    ranks = lastin.json("profile", "--by", "rank")
    with promised():
        assert charged(ranks, "wait_ns", node=0) / 1e6 > waited_ms / 2


@known_issue("two-sub-cycles-are-one-op")
def test_two_sub_cycles_with_one_halo_routine_are_two_ops(lastin, model):
    record(lastin, 4, model("two_sub_cycles_are_one_op"))
    largest = lastin.json("profile")[0]
    with promised():
        assert largest["share"] < 0.75  # They have 10 and 6 ms of each 16.


@known_issue("shared-core-loop-reads-unknown")
def test_a_ranks_work_in_an_occasional_loop_is_its_own_on_a_shared_core(lastin, model):
    ring(lastin, 4, model("shared_cores"), "loop").finish()
    found = steps(lastin)
    loops = [found[number]["causes"] for number in range(100, 401, 50)]
    with promised():  # Each has 48 ms of work.
        assert min(charged(causes, "excess_ns", node=1, kind="op") for causes in loops) > 36e6
        assert max(charged(causes, "excess_ns", kind="unknown") for causes in loops) < 3e6


@known_issue("crowded-cores-hide-delays")
def test_a_delay_is_a_cause_where_ranks_often_lose_their_cores(lastin, model):
    record(lastin, 3, model("shared_cores"), "delay")
    rows = lastin.json("list", "world")
    named = [row for row in rows[19::20] for cause in row["causes"]
             if (cause["kind"], cause["node"]) == ("op", 2) and cause["excess_ns"] > 10e6]
    with promised():
        assert len(named) >= 4  # Of 8. Others are hidden behind a rank that lost more.


@known_issue("small-common-losses-have-no-cause")
def test_many_small_losses_of_all_ranks_in_one_step_have_a_cause(lastin, model):
    record(lastin, 2, model("small_losses"))
    found = steps(lastin)
    charged_ns = sorted(charged(found[number]["causes"], "excess_ns")
                        for number in range(80, 401, 40))
    with promised():
        assert charged_ns[4] > 2e6  # Of 4 ms.
