"""Open bugs in the time that simulated ranks lose their cores."""

from known_issues import known_issue, promised
from test_simulated_figures import figures_of


@known_issue("lost-core-is-found-an-op-late")
def test_a_lost_core_is_charged_once_after_longer_runs_of_its_op(tmp_path):
    charged_us = int(figures_of(tmp_path, "agent_test", "OpenLossBugs.ALostCore*", 1)["charged_us"])
    with promised():
        assert charged_us < 1600  # Of 1.5 ms.
