"""Open bugs in the names of a program whose file is replaced."""

from bench.mpi.jobs import OPENMPI
from known_issues import CONTROL, known_issue, promised
from mpi_programs import mpirun
from test_mpi_harmless import build_plain


@known_issue("regress-two-builds-share-names")
def test_two_builds_that_began_from_one_path_keep_their_own_names(lastin):
    for file, name in ("model", "old_sum"), ("new", "new_sum"):
        build_plain(lastin.folder / file, "named_sum.c", f"-DNAME={name}")
    replace = "until [ -e started ]; do sleep 0.05; done; " + (
        "exec ./new" if CONTROL else "mv new model")
    lastin.run("mpi", "--", *mpirun(OPENMPI, 2, "sh", "-c", (
        f"if [ $OMPI_COMM_WORLD_RANK = 1 ]; then {replace}; fi; exec ./model")))
    ops = str([row["op"] for row in lastin.json("profile", "world")])
    with promised():
        assert "old_sum" in ops and "new_sum" in ops
