"""Open bugs in the causes of a rank that loops or waits by itself."""

from known_issues import known_issue, promised
from model_jobs import charged, model, own_cache, ring, steps  # noqa: F401


@known_issue("many-brief-stops-hide-a-file")
def test_a_long_wait_for_a_file_is_no_stop_because_brief_ones_fell_in_it(lastin, model):
    ring(lastin, 2, model("stopped_on_a_lock")).finish()
    causes = steps(lastin)[60]["causes"]
    with promised():
        assert charged(causes, "excess_ns", file=str(lastin.folder.resolve() / "grid")) > 1e9


@known_issue("spinning-for-a-thread-hides-the-late-rank")
def test_a_rank_that_spins_for_its_thread_leads_to_the_late_one(lastin, model):
    ring(lastin, 2, model("awaited_helper"), "spins").finish()
    causes = steps(lastin)[60]["causes"]
    with promised():
        assert charged(causes, "excess_ns", kind="op", scope="node", node=1) > 300e6


@known_issue("regular-wait-for-a-thread-counts-as-work")
def test_a_rank_that_always_waits_for_its_thread_does_not_work_meanwhile(lastin, model):
    ring(lastin, 2, model("awaited_helper"), "always").finish()
    nodes = lastin.json("profile", "--by", "node")
    with promised():  # In a step they work for 15 and 35 ms.
        assert charged(nodes, "work_ns", node=0) < 0.75 * charged(nodes, "work_ns", node=1)
