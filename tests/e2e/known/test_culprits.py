"""Open bugs in which one delay or hang is put on the wrong party, or described wrongly."""

from conftest import wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, hang, model, own_cache, ring, steps  # noqa: F401


def odd_step(lastin, model, how, ranks=2):
    ring(lastin, ranks, model("odd_step"), how).finish()
    return lastin.json("why", "step", 60)[0]


@known_issue("stop-in-a-look-up-is-put-on-lastin")
def test_a_stop_in_the_look_up_of_a_call_is_the_ranks(lastin, model):
    for _ in range(5):  # In some jobs the stop is seen.
        step = odd_step(lastin, model, "look-up")
        with promised():
            assert charged(step["causes"], "excess_ns", kind="profiler") < 300e6


@known_issue("cause-and-link-differ-on-the-usual")
def test_one_run_of_an_op_has_one_usual_time_in_a_steps_cause_and_chain(lastin, model):
    for _ in range(10):  # In many jobs it does not show.
        step = odd_step(lastin, model, "joined" if CONTROL else "many-sums")
        usual_ns = [(cause["typical_ns"], step["chain"][cause["link"]]["typical_ns"])
                    for cause in step["causes"][:1]
                    if cause["runs"] == 1 and cause["link"] is not None]
        with promised():
            assert all(told < 10 * (drawn or told) for told, drawn in usual_ns)


@known_issue("hang-names-a-rank-that-nobody-needs")
def test_a_rank_whose_message_has_come_holds_up_no_job(lastin, model):
    ring(lastin, 3, model("stuck_ranks"))
    told = wait_until(lambda: (one := hang(lastin)) and one["duration_ns"] > 3e9 and one, 60,
                      "a hang in status")
    with promised():
        assert told["held_up_by"] == "1"
