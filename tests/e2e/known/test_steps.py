"""Open bugs in which a step, or a phase of the job, has the wrong time."""

from conftest import json_lines
from known_issues import known_issue, promised
from model_jobs import model, own_cache, record  # noqa: F401
from test_simulated_figures import figures_of


def phases_s(lastin):
    """Empty if the profile is refused."""
    rows = json_lines(lastin.run("profile", "--job", "--json", status=None).stdout)
    return {row["phase"]: (row["duration_ns"] or 0) / 1e9 for row in rows}


@known_issue("work-after-finalize-is-not-seen")
def test_work_after_finalize_is_in_the_jobs_profile(lastin, model):
    record(lastin, 2, model("odd_ends"))
    phases = phases_s(lastin)
    with promised():
        assert phases["after_steps"] > 0.9


@known_issue("early-output-counts-for-the-step-before")
def test_output_early_in_an_unmarked_step_is_that_steps(tmp_path):
    figures = figures_of(tmp_path, "agent_test", "OpenStepBugs.OutputEarly*", 1)
    with promised():
        assert int(figures["in_its_own_step"])


@known_issue("quiet-last-step-leaves-no-doubt")
def test_a_last_step_with_no_messages_is_counted_or_doubted(tmp_path):
    figures = figures_of(tmp_path, "agent_test", "OpenStepBugs.ALastStep*", 1)
    with promised():
        assert int(figures["is_told"])


@known_issue("small-common-losses-have-no-cause")
def test_many_small_losses_of_all_ranks_in_one_step_have_a_cause(tmp_path):
    figures = figures_of(tmp_path, "agent_test", "OpenStepBugs.SmallLosses*", 1)
    with promised():
        assert int(figures["charged_us"]) > 2000  # Of 4 ms.
