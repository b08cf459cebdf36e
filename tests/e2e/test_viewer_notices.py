"""What the viewer says beside its figures, and what it keeps from one view to the next."""

import json

import pytest
from bench.mpi.jobs import OPENMPI
from browsing import browser, page  # noqa: F401
from live_run import lockstep
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from run_shapes import delay, simulate
from viewing import serve

CHANGE_RUNS = """
const ask = window.fetch;
window.fetch = async (url, options) => {
  const answer = await (await ask(url, options)).json();
  if (url.startsWith("api/runs?")) Object.assign(answer.rows[0], %s);
  return new Response(JSON.stringify(answer));
};"""


@pytest.fixture
def url(lastin):
    simulate(lastin, 4, 2000, [delay(3, [0, 1999], 500), delay(1, 700, 300_000)], jitter_us=1000)
    return serve(lastin)[1]


def test_how_a_run_ended_and_what_it_lacks_are_shown(page, url):  # noqa: F811
    gaps = [{"barrier": "step", "first": 10, "last": 19, "reason": "the <b>disks</b> were full"},
            {"barrier": "step", "first": 40, "last": 40, "reason": "an agent died"}]
    page.open(url)
    page.script(CHANGE_RUNS % json.dumps({"state": "failed", "note": "status 3", "gaps": gaps}))
    page.shows(".gaps li", "generations 10 to 19", gaps[0]["reason"])
    page.shows(".gaps li", "generation 40", gaps[1]["reason"])
    page.click("nav a", "Who cost the most")
    page.shows("h1", "Who cost the most")
    page.shows("[role=alert]", "This run failed: status 3")


def test_a_heat_map_cell_of_an_always_slow_node_leads_to_steps(page, url):  # noqa: F811
    page.open(url, "culprits")
    cell = page.find(".heat a[aria-label^='node 3'][data-column='100']")
    page.driver.execute_script("location.hash = arguments[0].getAttribute('href')", cell)
    page.shows("main", "No single step stands out")
    page.click("table.steps a")
    page.shows("h1", "Step 16")


def test_the_zoom_and_the_time_of_day_outlast_a_visit_to_a_step(page, url):  # noqa: F811
    for way_back in "nav a", "a.brand":
        page.open(url, "overview", **{"from": 600, "to": 800, "axis": "clock"})
        page.click("table.steps a", "700")
        page.shows("h1", "Step 700")
        page.click(way_back)
        page.shows("h2", "steps 600 to 800")
        page.shows(".toggle [aria-current=true]", "By time of day")


def test_a_comparison_names_the_run_that_is_missing(page, url):  # noqa: F811
    page.open(url, "compare", run="mnday")
    page.shows("[role=alert]", "no run named “mnday”")


def test_a_run_without_steps_says_so(page, url):  # noqa: F811
    page.open(url)
    page.script(CHANGE_RUNS % json.dumps({"mpi": True, "steps": False, "barriers": ["world"]}))
    page.shows(".stepless", "No time steps were found")


def test_a_steps_figures_are_headed_as_what_they_are(lastin, build, page):  # noqa: F811
    record(lastin, OPENMPI, 2, build(OPENMPI, "sleepers.c"), 70, 1)
    page.open(serve(lastin)[1])
    page.shows(".figures", "slow: over a tenth longer", "beyond the run's jitter")
    page.script("""
        const ask = window.fetch;
        window.fetch = async (url, options) => {
          const answer = await (await ask(url, options)).json();
          if (answer.record) {
            const one = {kind: "unknown", node: 0, duration_ns: 7e6, typical_ns: 0, excess_ns: 7e6};
            Object.assign(answer.record, {causes: [one], unexplained_ns: 9e6});
          }
          return new Response(JSON.stringify(answer));
        };""")
    page.click("table.steps a[href*='generation=70']")
    page.shows(".causes thead", "In this step", "In a usual one")
    page.shows("h2", "the one generation that mattered most")
    page.shows(".causes tr", "unexplained", "+2.0 ms")


def test_a_run_that_is_over_promises_no_further_step(lastin, page):
    kill = {"kind": "kill", "node": 1, "at_us": 100}
    lastin.run("replay", lastin.workload(lockstep(2, 100, simulation={"faults": [kill]})),
               "--simulate", status=None)
    assert lastin.json("runs")[0]["state"] == "failed"
    page.open(serve(lastin)[1])
    text = page.shows("main", "saved")
    assert "so far" not in text
