"""The figures and words of the viewer, its API and the tables, held against each other."""

import json
import re
import urllib.request
from urllib.parse import urljoin

import pytest
from selenium.webdriver import ActionChains, Keys

from browsing import browser, page  # noqa: F401
from conftest import BUILD, wait_until
from live_run import lockstep
from run_shapes import delay, simulate
from viewing import record, serve

MS = 1_000_000


def get(lastin, url, route):
    run = lastin.json("runs")[-1]["run"]
    with urllib.request.urlopen(urljoin(url, f"api/runs/{run}/barriers/step/{route}")) as answer:
        return json.load(answer)


def test_a_long_name_does_not_cost_a_row_its_worst_step(lastin):
    name = "main3d:163-171 (rhs3d_mod::rhs3d to step2d_mod::step2d > mp_exchange2d)"
    workload = lockstep(4, 400, delays=[{**delay(1, 370, 50_000), "op": name}])
    workload["ops"][0]["name"] = name
    lastin.run("replay", lastin.workload(workload), "--simulate")
    assert lastin.json("top", "--by", "node")[0]["worst"]["generation"] == 370
    tables = [lastin.run("top", "--by", by).stdout for by in ("node", "op")]
    assert all("step 370:" in table for table in tables), tables
    assert max(len(line) for table in tables for line in table.splitlines()) <= 120


def test_the_heat_map_holds_what_the_ranking_charges(lastin, page):  # noqa: F811
    simulate(lastin, 4, 2000, [delay(3, [0, 1999], 1000), delay(1, 700, 300_000)], jitter_us=1000)
    url = serve(lastin)[1]
    ranking = {row["node"]: row for row in lastin.json("top", "--by", "node")}
    assert ranking[3]["usual"] and ranking[3]["steps"] > 1000
    heat = {row["node"]: row["cells"] for row in get(lastin, url, "heatmap?columns=16")["rows"]}
    assert {node: sum(cells) for node, cells in heat.items()} == {
        node: row["lost_ns"] for node, row in ranking.items()}
    assert heat[3][1:-1] == pytest.approx([128 * MS] * 14, rel=0.25)
    assert heat[1][700 // 128] > 0.95 * sum(heat[1])

    page.open(url, "culprits")
    page.click("table.blame a", "node 3")
    wait_until(lambda: len(page.texts("table.steps tbody tr")) == 50, what="a page of its steps")
    assert all("on node 3" in row for row in page.texts("table.steps tbody tr"))


def test_a_ranking_tells_of_the_time_that_no_node_is_charged(lastin, page):  # noqa: F811
    simulate(lastin, 4, 400, [delay(node, 200, 100_000) for node in range(4)])
    assert "charged to no node" in lastin.run("top", "--by", "node").stdout
    url = serve(lastin)[1]
    for view in "overview", "culprits":
        page.open(url, view)
        page.shows(".uncharged", "ms are charged to no node")


def test_neither_a_trifle_nor_one_step_is_always_slow(lastin):
    workload = lockstep(4, 1500, us=10_000, delays=[
        {**delay(2, [0, 1499], 5), "op": "pack"}, delay(1, [0, 1499], 500)])
    workload["ops"].append({"name": "pack", "us": 20, "after": [{"barrier": "step", "lag": 1}]})
    workload["ops"][0]["after"] = [{"op": "pack", "offset": 1}]
    record(lastin, "trifle", workload, "--simulate")
    patterns = {row["node"]: row["pattern"] for row in lastin.json("top", "--by", "node")}
    assert patterns[1] == "always" and patterns.get(2) != "always"
    simulate(lastin, 4, 1, [delay(1, 0, 50_000)])
    assert "always" not in lastin.run("top", "--by", "node").stdout


def test_why_folds_no_long_wait_away(lastin):
    names = [f"op{index}" for index in range(40)]
    waits = [{"barrier": "step", "lag": 1}] + [{"op": name} for name in names]
    ops = [{"name": name, "us": 198_000 if name == "op20" else 100, "after": [wait]}
           for name, wait in zip(names, waits)]
    ops[-1]["arrive"] = "step"
    record(lastin, "night", {"nodes": 2, "steps": 40, "barriers": {"step": "all"}, "ops": ops},
           "--simulate")
    text = lastin.run("why", "step", 30).stdout
    assert "more links" in text and re.search(r"op20 +198 ms", text), text


def test_a_column_with_dropped_steps_shows_a_true_mean_step(lastin):
    assert lastin.spawn(BUILD / "bin/fill_night", "--rough", "--generations", 1000).wait() == 0
    steps = lastin.json("list", "step")
    gap = next(one["generation"] for one in steps if one["state"] == "dropped")
    url = serve(lastin)[1]
    for first in range(gap - 9, gap + 25, 3):
        answer = get(lastin, url, f"breakdown?from={first}&to={first + 14}&columns=2")
        for column in answer["columns"] + [answer["whole"]] * bool(answer["whole"]):
            covered = [one for one in steps
                       if column["first"] <= one["generation"] <= column["last"]]
            assert column["to_ns"] == covered[-1].get("triggered_ns")
            assert covered[0]["state"] == "saved"


def test_steps_past_a_failed_runs_end_are_not_awaited(lastin, page):  # noqa: F811
    assert lastin.spawn(BUILD / "bin/fill_night", "--rough", "--generations", 1000).wait() == 0
    page.open(serve(lastin)[1], "overview", **{"from": 1000, "to": 1009})
    assert "yet" not in page.shows(".figures div", "pending")


def test_go_to_takes_only_a_number_for_a_step(lastin, page):  # noqa: F811
    simulate(lastin, 2, 1500, [])
    url = serve(lastin)[1]
    for text in "14 30", ",":
        page.open(url)
        page.find("header input").send_keys(f"{text}{Keys.ENTER}")
        wait_until(lambda: page.script(
            "return document.querySelector('header input').validity.customError"), what="a refusal")
    page.open(url)
    page.find("header input").send_keys(f"1,430{Keys.ENTER}")
    page.shows("h1", "Step 1430")


def test_a_drag_keeps_a_long_step_that_it_touches(lastin, page):  # noqa: F811
    simulate(lastin, 2, 100, [delay(1, 50, 20_000_000)])
    page.open(serve(lastin)[1], "overview", axis="clock")
    page.shows("h2", "steps 0 to 99")
    chart = page.find(".chart svg")
    width = chart.size["width"]
    ActionChains(page.driver).move_to_element(chart).move_by_offset(width // 4, 0).click_and_hold(
        ).move_by_offset(width // 4 - 14, 0).release().perform()
    page.shows("h2", "steps 50 to")
