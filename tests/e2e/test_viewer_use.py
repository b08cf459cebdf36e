"""The viewer with a real model's names, a slow link, wrong addresses and the Back button."""

import contextlib
import itertools
import re

import pytest
from browsing import OUT_OF_VIEW, browser, page  # noqa: F401
from conftest import Lastin, wait_until
from selenium.webdriver import Keys
from selenium.webdriver.support.ui import Select
from viewing import DELAY, in_a_row, record, ring, serve

# Five functions deep, and alike but for a line in the middle.
DEEP = [f"ocean_kernel_mod::ocean_run:205 > main3d:{line} > barotropic_mod::barotropic:105 > "
        f"barotropic_mod::barotropic_tile:{inner} > halo_exchange_mod::exchange2d:547 "
        "(before MPI_Irecv)" for line, inner in itertools.product((280, 304), (341, 586, 1379))]
MANY = [f"op{index}" for index in range(60)]


def deep(us):
    workload = in_a_row(DEEP, "step", DEEP[0], steps=100)
    workload["delays"] = [{"op": op, "node": turn % 2, "step": 40 + turn, "us": us * (turn + 1)}
                          for turn, op in enumerate(DEEP)]
    return workload


def crowd():
    """Each of 20 nodes is slow in a step of its own, and node 0 the least."""
    return {**ring(), "nodes": 20, "delays": [
        {"op": "advect", "node": node, "step": 40 + 2 * node, "us": 10_000 * (node + 1)}
        for node in range(20)]}


def tie():
    """Nodes 1 and 2 both wait for node 0, and arrive together."""
    return {"nodes": 3, "steps": 60, "groups": {"first": [0, 0], "rest": [1, 2]},
            "barriers": {"step": "rest"},
            "ops": [{"name": "source", "on": "first", "us": 1000,
                     "after": [{"barrier": "step", "lag": 1}]},
                    {"name": "sink", "on": "rest", "us": 100, "arrive": "step",
                     "after": [{"op": "source", "node": 0}]}],
            "delays": [{"op": "source", "node": 0, "step": 50, "us": 90_000_000}]}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    many = in_a_row(MANY, "step", MANY[30], steps=1200)
    for op in many["ops"][1:]:
        op["after"][0]["offset"] = 1
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("viewer"))) as lastin:
        for run, workload in {
                "quick": ring(advect_us=2000, delays=[]), "exact": ring(),
                "mended": ring(delays=[]), "deep": deep(5000), "deeper": deep(9000),
                "crowd": crowd(), "many": many}.items():
            record(lastin, run, workload, "--simulate")
        record(lastin, "tie", tie(), "--simulate", "--tie-us", 50)
        yield lastin


@pytest.fixture(scope="module")
def url(store):
    return serve(store)[1]


def slow_link(page):
    page.driver.set_network_conditions(latency=700, throughput=10**7)


@pytest.mark.parametrize("width", [1280, 1440, 1920])
def test_long_names_can_be_told_apart_and_every_figure_is_in_view(page, url, width):
    page.driver.set_window_size(width, 900)
    for view, names, fields in [
            ("overview", ".key .name", {}), ("overview", "table.steps .name", {}),
            ("culprits", "table.blame a .name", {"by": "op"}), ("steps", "td .name", {}),
            ("compare", "td a .name", {"before": "deep"}),
            ("step", ".link b .name", {"generation": 45})]:
        page.open(url, view, run="deeper", **fields)
        wait_until(lambda: len({name for name in page.texts(names) if "main3d" in name}) == 6)
        assert page.script(OUT_OF_VIEW) == [], view
    row, bar = (page.find(selector).rect for selector in (".is-cause", ".waterfall .blamed"))
    assert abs(row["y"] + row["height"] / 2 - bar["y"] - bar["height"] / 2) < 2


def test_a_row_of_compare_leads_to_the_steps_behind_it(page, url):
    # Slower in every step, so never a cause.
    page.open(url, "compare", run="mended", before="quick")
    page.click("tbody tr a", "advect")
    page.shows("table.steps tbody tr", "advect", "4.0 ms")
    page.driver.back()
    page.click("td.figure a", "2.0 ms")
    page.shows("table.steps tbody tr", "advect", "2.0 ms")
    # A cause only in the earlier run.
    page.open(url, "compare", run="mended", before="exact")
    page.click("tbody tr a", f"node {DELAY['node']}")
    page.click("table.steps tbody tr")
    page.shows_the_injected_cause()


@pytest.mark.parametrize("run", ["quick", "exact"])
def test_compare_keeps_the_window_and_puts_the_older_run_first(page, url, run):
    page.open(url, "overview", run=run, **{"from": 10, "to": 39})
    page.click("nav a", "Compare")
    page.shows("h1", "2.0 ms longer")
    earlier, later = page.texts(".figures div")
    assert "quick" in earlier and "exact" in later and "of 30 " in earlier and "of 30 " in later


def test_the_heat_maps_other_nodes_lead_to_their_own_steps(page, url):
    page.open(url, "culprits", run="crowd")
    page.click(".heat a rect", "4 other nodes")
    page.shows("h1", "other than")
    page.click("h1 ~ span a", "show the whole run")
    wait_until(lambda: re.findall(r"node (\d+)", " ".join(page.texts("table.steps td")))
               == ["3", "2", "1", "0"])


def test_the_heat_map_has_a_keyboard(page, url):
    page.open(url, "culprits", run="exact")
    page.find(".heat a")
    page.script("[...document.querySelectorAll('table a')].pop().focus()")
    page.press(Keys.TAB)
    page.shows(".key", "node 2, step 60")
    page.press(Keys.DOWN)
    page.shows(".key", "node 0, step 80")
    page.press(Keys.ENTER)
    page.shows("table.steps td", "80")


def test_keys_work_after_choosing_a_run(page, url):
    page.open(url, "overview", run="crowd")
    chooser = page.find("header select")
    page.script("document.querySelector('header select').focus()")
    Select(chooser).select_by_visible_text("exact")
    page.press("+" + Keys.RIGHT)
    page.shows("h2", "steps 51 to 75")
    assert "run=exact" in page.driver.current_url


def test_no_press_is_lost_on_a_slow_link(page, url):
    page.open(url, "overview", run="many")
    page.shows("h2", "steps 0 to 1,199")
    slow_link(page)
    page.press("++" + Keys.RIGHT * 2)
    page.shows("h2", "steps 639 to 713")
    page.open(url, "step", run="exact", generation=30)
    page.shows("h1", " 30 ")
    page.press("nn" + Keys.RIGHT * 2)
    page.shows("h1", " 82 ")


def test_back_and_the_tabs_keep_the_zoom_and_the_scroll(page, url):
    page.open(url, "steps", run="many", limit=200, **{"from": 100, "to": 899})
    link = wait_until(lambda: page.driver.find_elements("css selector", "table.steps a"))[150]
    page.script("document.querySelectorAll('table.steps a')[150].scrollIntoView()")
    position = page.script("return scrollY")
    link.click()
    page.find(".waterfall")
    assert position > 1000 and page.script("return scrollY") == 0
    slow_link(page)
    page.driver.back()
    page.find("table.steps")
    wait_until(lambda: page.script("return scrollY") == position)
    page.driver.forward()
    page.find(".waterfall")
    page.click("nav a", "Overview")
    page.shows("h2", "steps 100 to 899")


@pytest.mark.parametrize("address, words", [
    ("#/steps?kind=opp", "kind=opp"), ("#/overveiw", "overveiw"), ("#/overview?form=3", "form=3"),
    ("#/overview?from=1o", "from=1o"), (f"#/step?generation={10 ** 30}", "generation=1000"),
    ("#/culprits?by=%", "by=%"), ("overview/night", "no such page")])
def test_a_mistyped_address_is_told_and_has_a_way_out(page, url, address, words):
    page.open(url + address)
    page.shows("[role=alert]", words)
    page.click("main a")
    page.shows("h2", "Step time")


def test_a_finished_run_has_no_steps_past_its_end(page, url):
    page.open(url, "step", run="exact", generation=100)
    page.shows("h1", "no such step", "step 99")
    page.open(url, "overview", run="exact", **{"from": 200, "to": 300})
    page.shows("main", "no such steps")


def test_each_chain_of_a_tie_marks_the_cause(page, url):
    for chain in (0, 1):
        page.open(url, "step", run="tie", generation=50, chain=chain)
        page.shows(".lane:has(.is-cause)", "node 0", "source", "90.0 s")
        buttons = page.script("return [...document.querySelectorAll('.card a[aria-current]')]"
                              ".map(one => one.ariaCurrent)")
        assert buttons.index("true") == chain


def test_folded_links_have_the_totals_of_why(page, url, store):
    told = re.findall(r"links? that took (.*) in all", store.run(
        "why", "step", 1199, "--run", "many").stdout)
    page.open(url, "step", run="many", generation=1199)
    page.shows(".fold", "of waits")
    assert told and page.texts(".fold .figure > :first-child") == told[::-1]


def test_a_list_that_is_cut_short_says_so(page, url):
    page.open(url, "steps", run="many", limit=1000)
    page.shows(".more", "1,000 rows", "--limit")
    page.open(url, "compare", run="crowd", before="mended")
    page.click(".more a", "Show more")
    page.shows("tbody tr", "node 0")
    page.lacks(".more")


def test_downloads_are_named_after_what_they_hold(page, url, tmp_path):
    page.driver.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.open(url, "overview", run="exact", **{"from": 10, "to": 39})
    for button, name in (("CSV", "exact-step-10-39.csv"), ("Trace", "exact-step-10-39.trace.json")):
        page.click("a[download]", button)
        wait_until((tmp_path / name).exists, what=name)
