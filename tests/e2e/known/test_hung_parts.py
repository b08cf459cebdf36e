"""Open bugs in what is told of jobs with several parts."""

from known_issues import known_issue, promised
from model_jobs import model, own_cache, ring  # noqa: F401


@known_issue("waiting-components-ranks-read-always-slow")
def test_a_waiting_components_ranks_are_not_charged_their_usual_work(lastin, model):
    ring(lastin, 4, model("waiting_component")).finish()
    rows = lastin.json("top", "--by", "rank", "--component", "air")
    # Pauses on a busy machine hit both components.
    more_ns = sum(row["lost_ns"] * (1 if row["node"] >= 2 else -1) for row in rows)
    with promised():
        assert more_ns < 300e6
