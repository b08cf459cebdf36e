"""Sites differ in what they let perf events sample, and lastin samples by what is left."""

import subprocess
from dataclasses import dataclass

import pytest

from bench.mpi.jobs import PROGRAMS

# All that this machine allows, which for root includes the kernel; then less; then nothing.
each_site = pytest.mark.parametrize("site", ["all", "user_code", "none"], indirect=True)


@dataclass(frozen=True)
class Site:
    prefix: tuple  # Of a rank's command.
    access: str  # What a rank really has there. The machine may allow less than was asked for.


@pytest.fixture(scope="session")
def site(request, tmp_path_factory):
    program = tmp_path_factory.mktemp("site") / "perf_site"
    subprocess.run(["gcc", PROGRAMS / "perf_site.c", "-o", program], check=True)
    prefix = program, request.param
    return Site(prefix, subprocess.check_output(prefix, text=True))
