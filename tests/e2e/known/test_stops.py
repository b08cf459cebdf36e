"""Open bugs in who is charged for a stop by a signal."""

import time

from edge_jobs import ranks_of
from known_issues import known_issue, promised
from live_run import saved, wait_for_saved
from model_jobs import charged, model, own_cache, ring, steps  # noqa: F401
from whole_job import suspended


@known_issue("stop-of-all-in-file-io-blames-one")
def test_a_stop_of_all_ranks_in_their_own_writes_is_put_on_none(lastin, model):
    job = ring(lastin, 3, model("own_files"))
    for _ in range(6):
        wait_for_saved(lastin, saved(lastin) + 30)
        with suspended(ranks_of(job.process, model("own_files").name)):
            time.sleep(0.7)
    (lastin.folder / "end").touch()
    job.finish()
    found = steps(lastin).values()
    with promised():
        assert all(charged(step["causes"], "excess_ns", kind="op", scope="node") < 600e6
                   for step in found)
