"""Open bugs in what lastin says about MPI programs, and in `top`."""

from bench import culprits
from conftest import LASTIN
from known_issues import known_issue, promised
from mpi_programs import build, record, saved  # noqa: F401
from test_mpi_uneven_models import model  # noqa: F401


@known_issue("bare-collectives-are-dropped", always=False)
def test_ten_million_collectives_a_second_are_saved(lastin, model):  # noqa: F811
    model("bare", 1)
    rows = lastin.json("barriers")
    with promised():
        assert [row["dropped"] for row in rows] == [0]


@known_issue("top-undercharges-equally-slow-nodes")
def test_top_charges_no_less_than_mending_gains():
    verdict = culprits.judge(LASTIN, 2055)
    with promised():
        assert verdict.undercharged() == []
