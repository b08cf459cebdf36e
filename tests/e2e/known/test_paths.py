"""Open bugs in which, on lastin's runtime or the C API, a wait on the path has the wrong link."""

from known_issues import CONTROL, known_issue, promised
from model_jobs import charged, runtime_model


@known_issue("computing-between-polls-hides-a-slow-node")
def test_a_slow_node_is_charged_though_the_others_compute_until_it_comes(lastin):
    lastin.run("run", "-n", 3, "--", runtime_model("computing_between_polls"), CONTROL)
    top = lastin.json("top", "--by", "node")
    with promised():
        assert charged(top, node=1) > 1e9  # Of 2 s.
