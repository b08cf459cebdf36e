"""The viewer and the report on a recording of an MPI model whose names are five functions deep."""

import contextlib
import json
import re
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
from selenium.webdriver import Keys

from bench.mpi import jobs
from browsing import OUT_OF_VIEW, browser, page  # noqa: F401
from conftest import Lastin, wait_until
from mpi_programs import build, record, sanitizer_options  # noqa: F401
from viewing import serve

LONG_SOLVE, BLOCKED = 40, 70


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("model"))) as lastin:
        yield lastin


@pytest.fixture
def model(folder, build):  # noqa: F811
    """Recorded once, but with a test's own sanitizer options."""
    if not hasattr(folder, "url"):
        record(folder, jobs.OPENMPI, 2, build(jobs.OPENMPI, "deep_calls.c"), 100)
        folder.url = serve(folder)[1]
    return folder


def shows_the_blocked_rank(page, model):
    [step] = model.json("why", "step", BLOCKED)
    page.shows("h1", f"Step {BLOCKED} took")
    page.shows(".causes tr", "advect_tracers_on_tile", "rank 1", "blocked", "flush_history_file")
    assert len(page.texts(".causes tbody tr:not(.soft)")) == len(step["causes"])
    assert page.texts(".causes .frames li > :first-child") == [
        frame["function"] for cause in step["causes"] for frame in cause["stack"]]


def test_a_step_has_its_causes_with_their_state_and_stack(page, model):
    page.open(model.url)
    page.shows("h2", "steps 1 to 100")
    page.find("header input").send_keys(f"{BLOCKED}{Keys.ENTER}")
    shows_the_blocked_rank(page, model)


def test_a_step_opens_into_phases_and_those_into_generations(page, model):
    [step] = model.json("why", "step", LONG_SOLVE)
    first, last = step["generations"]["first"], step["generations"]["last"]
    solves = [one for one in model.json("list", "world", "--from", first, "--to", last)
              if "solve_free_surface" in one["call"]]
    longest = max(solves, key=lambda one: one["duration_ns"])["generation"]
    page.open(model.url, "step", generation=LONG_SOLVE)
    page.shows(".phases tr", "solve_free_surface", f"{len(solves)}usually 12")
    page.click(".phases a", "solve_free_surface")
    page.shows(".opened", f"10 of {len(solves)}")
    page.click(".opened tbody a")
    page.shows("h1", f"Generation {longest} of world")
    page.click(".story a", f"step {LONG_SOLVE}")
    page.click("a", "of world")
    page.shows("h2", f"Generation time, generations {first:,} to {last:,}")


def test_every_view_fits_and_tells_names_apart(page, model):
    ops = [row["op"] for row in model.json("profile") if row["op"]]
    assert max(len(re.findall(" > ", one["call"])) for one in model.json("list", "world")) >= 5
    for view, table, fields in [
            ("overview", "table.blame", {}), ("overview", "table.blame", {"barrier": "world"}),
            ("culprits", ".heat a", {"by": "op"}),
            ("step", ".opened", {"generation": BLOCKED, "phase": 0}),
            ("time", ".nodes", {"limit": 100})]:
        page.open(model.url, view, **fields)
        page.find(table)
        page.lacks("main", "Loading")
        for width in 1280, 1920:
            page.driver.set_window_size(width, 900)
            wait_until(lambda: page.script(OUT_OF_VIEW) == [], what=f"{view} in {width} px")
        page.driver.set_window_size(768, 900)
        wait_until(lambda: page.script(
            "return innerWidth <= 768 && document.documentElement.scrollWidth <= innerWidth"),
            what=f"{view} in 768 px")
    assert len(ops) > 3 and set(ops) <= set(page.texts(".ops .name"))


def test_each_op_of_a_comparison_leads_to_where_it_ran(model):
    run = model.json("runs")[0]["run"]

    def get(route, **fields):
        with urlopen(f"{model.url}api/runs/{run}/barriers/step/{route}?{urlencode(fields)}") as got:
            return json.load(got)

    ops = [row["op"] for row in get("compare", before=run, limit=100)["ops"]
           if row["op"] and row["after_ns"] > 0]
    assert len(ops) > 3
    assert [op for op in ops if not get("top", op=op, on_path=1)["rows"]] == []


def test_the_first_step_has_none_before_it(page, model):
    page.open(model.url, "step", generation=2)
    page.click("a[href]", "Step before")
    page.shows("h1", "Step 1 took")
    page.shows("a.button:not([href])", "Step before")
    page.press(Keys.LEFT + Keys.RIGHT)
    page.shows("h1", "Step 2 took")


def open_with_changed_answers(page, url, route, change, address):
    """`change` is a script that edits `answer`, for a shape that no run is sure to have."""
    page.open(url, "compare")
    page.script(f"""
        const ask = window.fetch;
        window.fetch = async (url, options) => {{
          const answer = await (await ask(url, options)).json();
          if (url.includes("{route}")) {{ {change} }}
          return new Response(JSON.stringify(answer));
        }};
        location.hash = "{address}";""")


def test_a_link_shows_only_its_own_part_of_a_steps_pauses(page, model):
    open_with_changed_answers(page, model.url, "explanation", """
        const stall = {kind: "relay", node: 1, duration_ns: 30e6};
        Object.assign(answer.record.chain[0], {duration_ns: 31e6, stalls: [stall]});
        Object.assign(answer.record.cause, stall, {link: 0, duration_ns: 2.8e9, scope: "node"});""",
                              f"#/step?generation={BLOCKED}")
    page.shows(".is-cause .tag.strong", "30.0 ms of 2.8 s in all")


def test_a_ranking_says_how_long_a_ranks_list_of_steps_is(page, model):
    open_with_changed_answers(page, model.url, "by=node", """
        Object.assign(answer.rows[0], {steps: 100, named_steps: 76, usual: false});""",
                              "#/culprits?by=node")
    page.shows("table.blame td", "100", "stands out in 76")


def test_each_delay_in_a_reports_table_of_ops_leads_somewhere(page, model):
    model.run("report", "--output", "delays.html")
    page.open((model.folder / "delays.html").as_uri(), "time", limit=100)
    page.find(".ops td.figure a")
    for link in page.script(
            "return [...document.querySelectorAll('.ops td.figure a')].map(a => a.href)"):
        page.open(link)
        page.find("table.steps, [role=alert]")
        assert page.texts("[role=alert]") == [], link


def test_a_report_has_the_step_and_its_phases(page, model):
    model.run("report", "--output", "model.html")
    page.open((model.folder / "model.html").as_uri(), "steps")
    page.click("table.steps tbody tr", "on rank 1")
    page.shows(".phases", "advect_tracers")
    page.open((model.folder / "model.html").as_uri(), "step", generation=BLOCKED)
    shows_the_blocked_rank(page, model)
    # Not step 70, which it does hold.
    page.open((model.folder / "model.html").as_uri(), "step", barrier="world", generation=BLOCKED)
    page.shows("[role=alert]", "not in this report")
