"""The viewer's page, used through Chromium as a scientist would use it."""

import contextlib

import pytest
from browsing import browser, page  # noqa: F401
from conftest import BUILD, Lastin, wait_until
from selenium.webdriver import ActionChains
from viewing import DELAY, MARKUP, ODD_BARRIER, ODD_OPS, in_a_row, record, ring, serve

LONG = [f"op{index}" for index in range(2000)]


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("viewer"))) as lastin:
        record(lastin, "odd <b>run", in_a_row(ODD_OPS, ODD_BARRIER, MARKUP), "--simulate")
        record(lastin, "long", in_a_row(LONG, "..", LONG[700]), "--simulate")
        record(lastin, "quick", ring(advect_us=2000, delays=[]), "--simulate")
        record(lastin, "exact", ring(), "--simulate")
        record(lastin, "night", ring())
        yield lastin


@pytest.fixture(scope="module")
def url(store):
    return serve(store)[1]


@pytest.mark.parametrize("run", ["night", "exact"])
def test_three_clicks_from_the_overview_to_the_injected_cause(page, url, store, run):
    page.open(url, *([] if run == "night" else ["overview"]), run=run)
    page.click("nav a", "Who cost the most")
    page.shows("h1", "Who cost the most")
    page.click("table.blame tbody a")
    page.shows("h1", f"node {DELAY['node']}")
    page.click("table.steps tbody tr")
    page.shows_the_injected_cause()
    # On real processes the delayed node can itself be last, and then no message is on the path.
    [step] = store.json("why", "step", DELAY["step"], "--run", run)
    messages = [link for link in step["chain"] if link["delayed_by"] == "message"]
    assert messages or (run == "night" and step["chain"][0]["node"] == DELAY["node"])
    assert len(page.texts(".waterfall line.message")) == len(messages)


def test_a_click_before_the_address_has_named_its_run_is_not_undone(page, url):
    script = page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        new MutationObserver((_, observer) => {
          const tab = document.querySelector("nav a[href*=culprits]");
          if (tab) observer.disconnect();
          tab?.click();
        }).observe(document, {childList: true, subtree: true});"""})
    try:
        page.open(url)
        page.shows("h1", "Who cost the most")
    finally:
        page.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)


def test_a_click_on_the_spike_opens_its_step(page, url):
    page.open(url)
    page.find(".spike circle")
    highest = min(page.driver.find_elements("css selector", ".spike circle"),
                  key=lambda dot: dot.rect["y"])
    ActionChains(page.driver).move_to_element(highest).perform()
    page.shows(".tip", f"Step {DELAY['step']}", DELAY["op"])
    ActionChains(page.driver).click().perform()
    page.shows_the_injected_cause()


def test_a_zoomed_view_has_a_link_and_back_undoes_it(page, url):
    page.open(url)
    whole = page.shows("h2", "steps 0 to 99")
    ActionChains(page.driver).drag_and_drop_by_offset(page.find(".chart svg"), 300, 0).perform()
    zoomed = wait_until(lambda: (text := page.shows("h2", "Step time")) != whole and text)
    link = page.driver.current_url
    assert "run=night" in link
    page.driver.back()
    page.shows("h2", whole)
    page.open(link)
    page.shows("h2", zoomed)


def test_keys_go_from_slow_step_to_slow_step(page, url):
    page.open(url, "step", run="exact", barrier="step", generation=30)
    page.shows("h1", "30")
    for key, generation in (("n", 60), ("n", 80), ("p", 60)):
        page.press(key)
        page.shows("h1", f" {generation} ")
    page.press("p")
    page.shows("[role=status]", "no earlier slow step")


def test_a_heat_map_cell_leads_to_its_steps(page, url):
    page.open(url, "culprits", run="exact")
    page.click(".heat a rect")
    page.click("table.steps tbody tr")
    page.shows_the_injected_cause()


def test_a_comparison_names_the_op_that_got_worse(page, url):
    page.open(url, "compare", run="exact", before="quick")
    page.shows("h1", "longer")
    assert "advect" in page.shows("tbody tr", "+")


def test_names_stay_text(page, url):
    page.open(url, "overview", run="odd <b>run")
    page.shows(".key", MARKUP)
    page.click("nav a", "Who cost the most")
    page.click("a.button", "Ops")
    page.click("table.blame a", MARKUP)
    page.shows("h1", MARKUP)
    page.click("table.steps tbody a")
    for shown in (MARKUP, "=1+1", "\\u{1b}[31mred", ODD_OPS[-1]):
        page.shows(".link b", shown)
    page.shows("header", ODD_BARRIER, "odd <b>run")
    assert not page.texts("#app script, #app img, header b, header i")
    assert page.driver.execute_script("return window.hacked") is None


def test_a_long_chain_folds_around_its_cause(page, url):
    page.open(url, "step", run="long", generation=39)
    page.shows(".is-cause", LONG[700])
    rows = len(page.texts(".link"))
    assert rows < 40
    page.click(".fold button", "Show 20")
    wait_until(lambda: len(page.texts(".link")) == rows + 20)


def test_a_crossed_barrier_leads_to_its_own_record(page, lastin):
    workload = ring()
    workload["barriers"]["solver"] = "all"
    workload["ops"][0]["arrive"] = "solver"
    workload["ops"][1]["after"] = [{"barrier": "solver"}]
    record(lastin, "two", workload, "--simulate")
    page.open(serve(lastin)[1], "step", barrier="step", generation=DELAY["step"])
    page.click(".link a", "solver")
    page.shows("h1", "solver")
    page.shows_the_injected_cause()


def test_an_mpi_run_has_ranks_and_no_rank_is_blamed_for_an_unknown_wait(page, lastin):
    assert lastin.spawn(BUILD / "bin/fill_solver", "--generations", 100_000).wait() == 0
    url = serve(lastin)[1]
    page.open(url)
    page.shows("h2", "Ranks that cost the most")
    page.shows("table.steps", "on all ranks")
    page.open(url, "culprits", run="solver", barrier="world", by="op")
    page.shows("table.blame", "lastin itself")
    page.click("table.blame tbody a", "waits of unknown cause")
    page.shows("h1", "waits of unknown cause")
    assert all("rank" not in text for text in page.texts("table.steps tbody tr"))
    page.click("table.steps tbody tr")
    page.shows(".story", "a wait of unknown cause")
    page.open(url, "step", run="solver", barrier="world", generation=2)
    page.shows(".story", "its path was not followed")
    page.shows(".waterfall", "rank", "the rest of the path")


def test_dropped_and_pending_steps_are_shown_as_such(page, lastin):
    filler = lastin.spawn(BUILD / "bin/fill_night", "--rough", "--generations", 1000)
    assert filler.wait() == 0
    url = serve(lastin)[1]
    page.open(url)
    page.shows("[role=alert]", "This run failed", "killed")
    page.shows(".figures div", "20dropped")
    ActionChains(page.driver).click(page.find(".chart .dropped")).perform()
    page.shows("h1", "dropped", "did not answer")
    page.open(url, "overview", **{"from": 1000, "to": 1009})
    ActionChains(page.driver).click(page.find(".chart .pending")).perform()
    page.shows("h1", "Step 1000 is pending")


def test_an_unknown_run_gets_the_near_matches(page, url):
    page.open(url, "overview", run="nigth")
    page.shows("[role=alert]", "nigth", "night")


def test_a_link_carries_the_token(page, store):
    page.open(serve(store, "--token-file", store.key_file())[1])
    page.click("table.steps tbody tr")
    page.shows_the_injected_cause()
    page.open(page.driver.current_url)
    page.shows_the_injected_cause()


def test_it_follows_a_live_run(page, lastin):
    record(lastin, "earlier", ring(steps=5, delays=[]), "--simulate")
    url = serve(lastin)[1]
    lastin.start("replay", lastin.workload(ring(steps=10 ** 6, delays=[])), "--run", "live")
    wait_until(lambda: any(run["run"] == "live" and run["saved"] for run in lastin.json("runs")))

    def saved():
        return int(page.shows(".figures b").replace(",", ""))

    page.open(url)
    page.shows("header", "● live")
    first = saved()
    wait_until(lambda: saved() > first + 100)
