"""Jobs of tests/mpi/programs/edges.c, and their processes."""

import contextlib
import shutil

import psutil
import pytest

from bench.mpi.jobs import OPENMPI
from conftest import BUILD, LASTIN, wait_until
from live_run import is_gone, kill_all
from whole_job import suspended


@pytest.fixture
def edges(build):
    return lambda library=OPENMPI: build(library, "edges.c")


def open_mpi_prefix(lastin, name="prefix"):
    """An installation of the test's own."""
    prefix = lastin.folder / name
    libraries = (BUILD / "lib").glob("liblastin-*mpi.so*")
    for file in (LASTIN, BUILD / "lib" / "lastin-agent", *libraries):
        (prefix / file.parent.name).mkdir(parents=True, exist_ok=True)
        shutil.copy(file, prefix / file.parent.name)
    return prefix


def ranks_of(launcher, program="edges"):
    """Its other descendants may end at any time."""
    ranks = []
    for child in psutil.Process(launcher.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.name() == program:
                ranks.append(child)
    return ranks


def rank_process(launcher, rank):
    return next(one for one in ranks_of(launcher)
                if one.environ()["OMPI_COMM_WORLD_RANK"] == str(rank))


def agent_of(rank):
    """It is no child of the rank's, but has its timeline. Its keeper may be starting it."""
    def timelines(process):
        with open(f"/proc/{process.pid}/maps") as maps:
            return {line.split()[4] for line in maps if "lastin-timeline" in line}

    def find():
        for process in psutil.process_iter(["name"]):
            with contextlib.suppress(OSError):
                if process.info["name"] == "lastin-agent" and own <= timelines(process):
                    return process

    own = timelines(rank)
    assert own, "the rank has no timeline, so any test's agent would match"
    return wait_until(find, what="the rank's agent")


def standby_of(keeper, but=None):
    def find():
        with contextlib.suppress(psutil.NoSuchProcess):
            return [child for child in keeper.children()
                    if child.name() == "lastin-standby" and child != but]

    return wait_until(find, what="the keeper's standby")[0]


def kill_helpers(rank, spared=()):
    """All at once, and those of their own that are not `spared`."""
    keeper = agent_of(rank).parent()
    standby_of(keeper)
    helpers = [keeper, *(one for one in keeper.children() if one.name() not in spared)]
    with suspended(helpers):
        kill_all(helpers)
    wait_until(lambda: all(map(is_gone, helpers)))


def wait_for_saved(lastin, count):
    wait_until(lambda: lastin.run("list", "world", "--json", status=None).stdout.count(
        '"saved"') >= count, what=f"{count} saved generations")
