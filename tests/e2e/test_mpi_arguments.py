"""The probe reads no argument that the library would not."""

from bench.mpi.jobs import MPICH
from mpi_programs import build, counts, record, sanitizer_options  # noqa: F401


def test_a_type_that_the_library_ignores_is_not_asked_about(lastin, build):  # noqa: F811
    record(lastin, MPICH, 4, build(MPICH, "ignored_types.c"))
    assert counts(lastin)["world"] == 2
