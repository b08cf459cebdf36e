"""A coupled job's components, in the terminal, the API, the viewer and the report."""

import pytest
import requests
from bench.mpi.jobs import OPENMPI
from browsing import OUT_OF_VIEW, browser, page  # noqa: F401
from mpi_programs import build, mpirun, sanitizer_options  # noqa: F401
from viewing import serve


@pytest.fixture
def coupled(lastin, build):  # noqa: F811
    program = build(OPENMPI, "two_components.c")
    return lambda run, *args: lastin.run(
        "mpi", "--run", run, "--", *mpirun(OPENMPI, 3, program, *args))


def test_the_slower_component_is_named_everywhere(lastin, coupled, page, tmp_path):  # noqa: F811
    waited_s = dict(line.split() for line in coupled("a", 1, "named").stdout.splitlines())
    rows = lastin.json("profile", "--by", "component")
    assert [(row["component"], row["ranks"]) for row in rows] == [
        ("atmosphere", "1-2"), ("ocean", "0")]
    assert rows[1]["wait_ns"] / 1e9 == pytest.approx(float(waited_s["0"]), rel=0.1)
    assert [wait["component"] for wait in rows[1]["waits_for"]] == ["atmosphere"]
    assert "atmosphere (ranks 1-2) sets the pace" in lastin.run("top", "--by", "rank").stdout
    assert len(lastin.json("profile", "--by", "rank")) == 3
    assert len(lastin.json("profile", "--by", "rank", "--component", "atmosphere")) == 2
    assert len(lastin.json("list", "step", "--component", "ocean")) == rows[1]["steps"] == 40
    assert rows[0]["steps"] == 160
    assert "atmosphere, ocean" in lastin.refused("top", "--component", "ice")
    table = lastin.json("export", "--by", "rank", "--component", "atmosphere")
    assert {row["node"] for row in table} == {1, 2}
    assert lastin.json("runs", "--run", "a*", "--component", "ocean")[0]["saved_steps"] == 40
    assert "chain of jobs" in lastin.refused("runs", "--component", "ocean")
    assert lastin.json("watch", "--component", "ocean") == []
    assert "atmosphere, ocean" in lastin.run("watch", "--component", "ice", status=2).stderr
    assert "same flags" in lastin.run("why", "step", 99, "--component", "ocean").stdout
    assert "give `step`" in lastin.refused("top", "ocean", "--component", "ocean")

    _, url = serve(lastin)
    steps = url.split("?")[0] + "api/runs/a/barriers/step"
    assert requests.get(f"{steps}/profile?by=component", timeout=60).json()["rows"] == rows
    assert [requests.get(f"{steps}/generations/7?component=ocean", timeout=60).json()] == (
        lastin.json("why", "step", 7, "--component", "ocean"))
    exported = requests.get(f"{steps}/export?by=rank&component=ocean", timeout=60).text
    assert exported == lastin.run("export", "--by", "rank", "--component", "ocean").stdout
    lastin.run("report", "--output", tmp_path / "report.html")
    for address in (tmp_path / "report.html").as_uri(), url:
        page.open(address)
        page.shows(".pace", "atmosphere (ranks 1-2) sets the pace")
        page.click(".pace a")
        page.shows(".components tbody tr:last-child", "ocean", "40", "atmosphere")
        assert page.script(OUT_OF_VIEW) == []
    page.click(".components a", "ocean")
    page.shows("h2", "steps 1 to 40")
    lastin.run("report", "--component", "ocean", "--output", tmp_path / "ocean.html")
    page.open((tmp_path / "ocean.html").as_uri())
    page.shows("header", "report on ocean in a")


def test_two_layouts_are_compared_by_the_same_component(lastin, coupled):
    coupled("a", 1)
    coupled("b", 2)
    [default] = lastin.json("compare", "a", "b")
    assert default["before"]["saved"] == default["after"]["saved"]
    [ocean] = lastin.json("compare", "a", "b", "--component", "rank0")
    assert (ocean["component"], ocean["after"]["saved"]) == ("ranks0-1", 40)


def test_programs_name_their_components(lastin, coupled, build):  # noqa: F811
    quick, slow = (build(OPENMPI, "sleepers.c", f"-DWORK_US={us}") for us in (1000, 3000))
    lastin.run("mpi", "--run", "two", "--transport", "udp", "--",
               *mpirun(OPENMPI, 1, quick, 1000, 0, ":", "-n", 1, slow, 1000, 0))
    rows = lastin.json("profile", "--by", "component")
    assert {row["ranks"]: row["component"] for row in rows} == {
        "0": quick.parent.name, "1": slow.parent.name}
    coupled("other", 1)
    assert "no one component" in lastin.refused("compare", "other", "two")
