"""Open bugs in what `lastin mpi` does with a job's command, variables and files."""

import contextlib

from conftest import wait_until
from known_issues import known_issue, promised
from model_jobs import Cluster, model, own_cache  # noqa: F401


@known_issue("early-exit-kills-pmix-step")
def test_standard_error_closes_once_all_ranks_of_a_host_have_left(lastin, model):
    """Slurm's PMIx cancels the step if its daemon is still waiting for that a second later."""
    reader = ('rank=$OMPI_COMM_WORLD_RANK; { "$0" 2>&1 >/dev/null; touch ended.$rank; } | cat; '
              "touch closed.$rank")
    job = Cluster(lastin, 2).start("--enable-recovery", "sh", "-c", reader, model("survivors"),
                                   ranks=[2, 2])

    def have(what):
        return all((lastin.folder / f"{what}.{rank}").exists() for rank in (0, 1))

    wait_until(lambda: have("ended"), 100, "the end of the first host's ranks")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: have("closed"), 1)
    closed = have("closed")
    job.terminate()
    with promised():
        assert closed
