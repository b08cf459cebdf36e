"""Open bugs in which a step has the wrong number, time or cause."""

import time
from datetime import datetime, timezone

from conftest import json_lines, wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, line_of, model, own_cache, record, ring, steps  # noqa: F401


def counted_right_or_doubted(lastin, count):
    found = list(steps(lastin).values())
    return len(found) == count or any(step.get("number_doubt") for step in found[:-1])


def phases_s(lastin):
    """Empty if the profile is refused."""
    rows = json_lines(lastin.run("profile", "--job", "--json", status=None).stdout)
    return {row["phase"]: (row["duration_ns"] or 0) / 1e9 for row in rows}


@known_issue("brief-move-loses-steps")
def test_steps_that_move_to_another_communicator_and_back_keep_their_count(lastin, model):
    record(lastin, 2, model("brief_move_loses_steps"), 1 - CONTROL)
    right = counted_right_or_doubted(lastin, 1600)
    with promised():
        assert right


@known_issue("periodic-work-is-taken-for-the-step")
def test_periodic_work_is_not_taken_for_the_step(lastin, model):
    record(lastin, 4, model("periodic_work_is_taken_for_the_step"))
    right = counted_right_or_doubted(lastin, 240)
    with promised():
        assert right


@known_issue("sum-in-mid-step-loses-a-step")
def test_a_sum_in_mid_step_loses_no_step(lastin, model):
    record(lastin, 4, model("sum_in_mid_step_loses_a_step"))
    right = counted_right_or_doubted(lastin, 120)
    with promised():
        assert right


@known_issue("three-inner-loops-give-no-doubt")
def test_an_inner_loop_is_not_taken_for_the_steps(lastin, model):
    record(lastin, 4, model("three_inner_loops_give_no_doubt"))
    right = counted_right_or_doubted(lastin, 240)
    with promised():
        assert right


@known_issue("output-moves-work-to-step-before")
def test_a_step_with_output_holds_its_own_time(lastin, model):
    record(lastin, 2, model("output_moves_work_to_step_before"))
    true_ms = dict(enumerate(map(float, (lastin.folder / "truth").read_text().split()), 1))
    found = steps(lastin)
    off = [number for number in range(20, 200, 40)
           if abs(found[number]["duration_ns"] / 1e6 - true_ms[number]) > 30]
    with promised():
        assert not off


@known_issue("small-grid-marks-only-one-row")
def test_a_delay_before_the_next_mark_of_any_rank_is_in_its_step(lastin, model):
    record(lastin, 4, model("small_grid_marks_only_one_row"))
    found = steps(lastin)
    with promised():
        assert sum(found[number]["duration_ns"] > 35e6 for number in range(10, 101, 10)) >= 8


@known_issue("next-steps-delay-is-this-steps-cause")
def test_a_delay_after_the_next_mark_is_not_this_steps_cause(lastin, model):
    record(lastin, 4, model("next_steps_delay_is_this_steps_cause"))
    found = steps(lastin)
    wrong = [number for number in range(30, 121, 10) if charged(
        found[number]["causes"], "excess_ns", kind="op", scope="node", node=0) > 10e6]
    with promised():
        assert len(wrong) <= 1


@known_issue("alternating-steps-hide-delays")
def test_a_delay_in_the_shorter_of_alternating_steps_is_named(lastin, model):
    record(lastin, 4, model("alternating_steps_hide_delays"))
    found = steps(lastin)
    missed = [number for number in range(41, 300, 20)
              if charged(found[number]["causes"], "excess_ns", node=2) < 5e6]
    with promised():
        assert len(missed) <= 3


@known_issue("delay-in-radiation-step-put-on-all")
def test_one_ranks_delay_in_a_step_with_periodic_work_is_its_own(lastin, model):
    record(lastin, 3, model("delay_in_radiation_step_put_on_all"))
    found = steps(lastin)
    own_ns = sorted(charged(found[number]["causes"], "excess_ns", node=2, scope="node")
                    for number in range(81, 400, 40))
    with promised():
        assert own_ns[4] > 6.5e6  # Of 10 ms.


@known_issue("further-iterations-are-put-on-a-tiny-op")
def test_further_iterations_are_charged_to_the_op_that_has_their_time(lastin, model):
    name = "further_iterations_are_put_on_a_tiny_op"
    [ran_ms] = record(lastin, 4, model(name))
    tiny = [row for row in lastin.json("top", "--by", "op")
            if f"-{line_of(name, 'TINY')} (halo to global_sum)" in (row["op"] or "")
            and "others" not in row["op"]]
    with promised():
        assert charged(tiny) / 1e6 < 5 * ran_ms


@known_issue("long-solve-on-own-communicator")
def test_a_longer_solve_on_a_duplicate_of_the_world_is_the_cause(lastin, model):
    record(lastin, 2, model("long_solve_on_own_communicator"))
    found = steps(lastin)
    named = [number for number in (40, 90, 140, 190) if charged(
        [cause for cause in found[number]["causes"] if "solve" in (cause["op"] or "")],
        "excess_ns", kind="op", scope="all") > 20e6]
    with promised():
        assert len(named) >= 3


@known_issue("more-sub-cycles-have-no-cause")
def test_more_sub_cycles_without_a_collective_are_the_cause(lastin, model):
    record(lastin, 4, model("more_sub_cycles_have_no_cause"))
    found = steps(lastin)
    missed = [number for number in range(30, 201, 10)
              if charged(found[number]["causes"], "excess_ns", kind="op") < 4.5e6]
    with promised():
        assert len(missed) <= 4


@known_issue("periodic-sum-blames-the-slowest-rank")
def test_periodic_work_is_not_put_on_the_diagnostics_of_its_step(lastin, model):
    name = "periodic_sum_blames_the_slowest_rank"
    record(lastin, 4, model(name))
    diagnostics = f"-{line_of(name, 'diagnostics') + 1} ("
    wrong = [number for number, step in steps(lastin).items() if number % 3 == 0
             for cause in step["causes"] if cause["kind"] == "op" and diagnostics in cause["op"]
             and "others" not in cause["op"] and cause["excess_ns"] > 4e6]
    with promised():
        assert len(wrong) <= 10


@known_issue("step-at-halo-gives-up-the-wait")
def test_a_rare_wait_among_many_posts_can_name_the_steps_of_a_whole_run(lastin, model):
    ring(lastin, 2, model("step_at_halo_gives_up_the_wait"), 1600, 5 if CONTROL else 50).finish()
    done = lastin.run("why", "step", 1550, "--step-at", "MPI_Waitall", "--json", status=None)
    with promised():
        assert done.returncode == 0 and charged(json_lines(done.stdout), "duration_ns") > 300e6


@known_issue("at-in-set-up-names-step-one")
def test_a_time_in_the_set_up_is_in_no_step(lastin, model):
    [began] = record(lastin, 1, model("at_in_set_up_names_step_one"), 4, 300)
    moment = began + (0.3 if CONTROL else -2)
    at_ns = moment * 1e9 - lastin.json("runs")[0]["started_unix_ns"]
    text = datetime.fromtimestamp(moment, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    done = lastin.run("why", "step", "--at", text, "--json", status=None)
    assert done.returncode in (0, 2), done.stderr
    with promised():
        for step in json_lines(done.stdout):
            assert -1e6 < step["triggered_ns"] - at_ns < step["duration_ns"] + 1e6


@known_issue("loop-without-collectives-is-set-up")
def test_a_loop_of_halos_is_not_called_set_up(lastin, model):
    [loop_s] = record(lastin, 2, model("stencil"), 1500, CONTROL, 0)
    phases = phases_s(lastin)
    with promised():
        assert phases.get("set_up", 0) < 0.9 * loop_s


@known_issue("set-up-reads-as-steps")
def test_the_set_up_of_a_job_that_is_killed_in_it_is_not_called_steps(lastin, model):
    job = ring(lastin, 3, model("set_up_reads_as_steps"), 4 if CONTROL else 1000)
    wait_until((lastin.folder / "grid-is-read").exists, 60, "the grid")
    time.sleep(4)
    job.finish() if CONTROL else job.terminate()
    phases = phases_s(lastin)
    with promised():
        assert phases.get("steps", 0) < 1.5 and phases.get("after_steps", 0) < 1


@known_issue("work-after-finalize-is-not-seen")
def test_work_after_finalize_is_in_the_jobs_profile(lastin, model):
    record(lastin, 2, model("odd_ends"), "later_work")
    phases = phases_s(lastin)
    with promised():
        assert phases["after_steps"] > 0.9


@known_issue("last-step-without-messages-vanishes")
def test_a_last_step_that_sends_no_messages_is_counted_or_doubted(lastin, model):
    record(lastin, 2, model("odd_ends"), "quiet_step")
    found = list(steps(lastin).values())
    with promised():
        assert len(found) == 100 or found[-1].get("number_doubt")
