"""Where the time went, times of day and the report, on simulated runs with exact answers."""

import contextlib
import json
import os
import random
import stat
import urllib.request

import pytest
from browsing import browser, page  # noqa: F401
from conftest import Lastin, wait_until
from selenium.webdriver import ActionChains, Keys
from viewing import DELAY, MARKUP, ODD_BARRIER, ODD_OPS, in_a_row, record, ring, serve

ZONE = {**os.environ, "TZ": "IST-5:30"}


def every(period, us):
    return ring(steps=400, delays=[{**DELAY, "step": step, "us": us}
                                   for step in range(0, 400, period)])


def uneven():
    """Node 70 has 2 ms more work in each step, and node 3 loses a second once."""
    return {"nodes": 72, "steps": 200, "barriers": {"step": "all"},
            "ops": [{"name": "advect", "us": 8000, "after": [{"barrier": "step", "lag": 1}],
                     "arrive": "step"}],
            "delays": [*({"op": "advect", "node": 70, "step": step, "us": 2000}
                         for step in range(200)),
                       {"op": "advect", "node": 3, "step": 150, "us": 1_002_000}]}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("time"))) as lastin:
        for run, workload in {
                "odd/</script>": in_a_row(ODD_OPS, ODD_BARRIER, MARKUP), "uneven": uneven(),
                "fourth": every(4, 6000), "second": every(2, 6000), "each": every(1, 6000),
                "exact": ring()}.items():
            record(lastin, run, workload, "--simulate")
        yield lastin


@pytest.fixture(scope="module")
def url(store):
    return serve(store, env=ZONE)[1]


def get(url, run, rest):
    return json.load(urllib.request.urlopen(f"{url}api/runs/{run}/barriers/step/{rest}"))


def test_the_parts_add_up_and_are_what_was_injected(url):
    answer = get(url, "uneven", "breakdown?columns=16")
    for column in answer["whole"], *answer["columns"]:
        parts = [column[f"{part}_ns"]
                 for part in ("work", "imbalance", "messages", "noise", "other")]
        assert sum(parts) == pytest.approx(column["to_ns"] - column["from_ns"], abs=5)
    assert [one["first"] for one in answer["columns"]] == list(range(0, 200, 16))
    assert answer["whole"]["work_ns"] == pytest.approx(200 * 8e6, rel=0.02)
    assert answer["whole"]["imbalance_ns"] == pytest.approx(200 * 2e6, rel=0.05)
    assert answer["whole"]["noise_ns"] == pytest.approx(1e9, rel=0.02)
    assert [one["first"] for one in answer["columns"] if one["noise_ns"] > 5e6] == [144]


def test_where_the_time_went_in_any_window(page, url):
    page.open(url, "overview", run="uneven")
    page.click("nav a", "Where the time went")
    for part, share in ("work", "53%"), ("imbalance", "13%"), ("noise", "33%"):
        page.shows(f"[data-part={part}]", share)
    ActionChains(page.driver).click(page.find(".column .work")).perform()
    page.shows("main", "steps 0 to 9")
    page.shows("[data-part=work]", "80%")
    page.shows("[data-part=imbalance]", "20%")
    page.shows(".ops tr", "advect", "100 ms")
    page.press("0")
    page.click(".ops a")
    page.shows("table.steps tbody tr", "150", "node 3")


def test_nodes_by_work_and_by_times_last_under_their_hosts(page, url, store):
    host = {row["node"]: row["host"] for row in store.json("profile", "--by", "node", "--run",
                                                           "uneven")}
    assert host[3] != host[70]
    page.open(url, "time", run="uneven")
    for order, first in ("Most often last", 70), ("Most work", 3):
        page.click("a.button", order)
        wait_until(lambda: f"node {first}" in page.texts(
            ".nodes tbody tr:nth-child(2) td:first-child"))
        page.shows(".nodes tbody", host[first], f"node {first}")
    page.shows(".nodes tr", "node 70", "199")
    assert "node 31" not in page.texts(".nodes .inner")
    page.click(".nodes a", "show all")
    page.shows(".nodes tbody", host[3], *(f"node {node}" for node in range(32)))


def test_steps_by_the_time_of_day_that_why_takes(page, url, store):
    page.open(url, "overview", run="exact")
    page.click("a.button", "By time of day")
    page.shows("main", "UTC+5.5")
    spike = max(page.driver.find_elements("css selector", ".spike"), key=lambda g: g.rect["height"])
    time = min(page.driver.find_elements("css selector", "text.when"), key=lambda tick: abs(
        tick.rect["x"] + tick.rect["width"] / 2 - spike.rect["x"])).text
    [step] = store.json("why", "step", "--at", time, env=ZONE)
    assert step["generation"] == DELAY["step"]
    page.find("header input").send_keys("noon" + Keys.ENTER)
    wait_until(lambda: "such as 14:30" in page.script(
        "return document.querySelector('header input').validationMessage"))
    page.find("header input").send_keys(Keys.BACKSPACE * 4 + time + Keys.ENTER)
    page.shows_the_injected_cause()


def test_the_usual_step_is_the_same_at_every_zoom(url):
    usual = {get(url, "fourth", f"overview?{window}")["usual_ns"] for window in (
        "buckets=2", "buckets=600", "from=3&to=4", "from=200&to=200")}
    assert len(usual) == 1 and usual.pop() == pytest.approx(4.6e6, rel=0.01)


def test_only_a_node_that_is_slow_in_most_steps_is_always_slow(url):
    for run, pattern in ("fourth", "recurring"), ("second", "recurring"), ("each", "always"):
        assert get(url, run, "top?by=node")["rows"][0]["pattern"] == pattern, run


def test_a_step_that_could_not_be_judged_says_so(page, url):
    page.open(url, "steps", run="exact", to=0)
    page.click("table.steps tbody tr", "not known")
    page.shows(".story", "not known")


def test_a_report_shows_what_the_viewer_does_and_asks_no_server(page, url, store):
    assert "lastin-exact.html" in store.run("report").stderr
    file = store.folder / "lastin-exact.html"
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    for view, tables in ("overview", 2), ("time", 2), ("culprits", 1):
        shown = []
        for source in url, file.as_uri():
            page.open(source, view)
            wait_until(lambda: len(page.texts("table")) == tables)
            page.lacks("main", "Loading")
            shown.append(page.texts("table, .figures, .heat text"))
        assert shown[0] == shown[1]
    page.click("table.blame tbody a")
    page.click("table.steps tbody tr")
    page.shows_the_injected_cause()
    page.press("n")
    page.shows("h1", "Step 80 ")
    assert page.script("return performance.getEntriesByType('resource').length") == 0
    page.open(file.as_uri(), "time", to=50)
    page.shows("[role=alert]", "not in this report")


def test_names_stay_text_in_a_report(page, store):
    store.run("report", "--run", "odd/</script>")
    [file] = store.folder.glob("lastin-odd*.html")
    page.open(file.as_uri(), "culprits", by="op")
    page.click("table.blame a", MARKUP)
    page.click("table.steps tbody a")
    page.shows(".is-cause", MARKUP)
    page.shows("header", "odd/</script>")
    assert page.script("return window.hacked") is None


def test_a_report_keeps_to_its_size_and_the_worst_steps(page, lastin):
    names = [random.Random(op).randbytes(100).hex() for op in range(300)]
    record(lastin, "wordy", in_a_row(names, "step", names[7], steps=260), "--simulate")
    lastin.run("report", "--output", "wordy.html")
    assert 6_800_000 < (lastin.folder / "wordy.html").stat().st_size <= 7_000_000
    page.open((lastin.folder / "wordy.html").as_uri(), "step", generation=259)
    page.shows(".is-cause", names[7])


def test_a_report_that_cannot_be_written_says_why(store):
    assert "No such file" in store.refused("report", "--output", "missing/report.html")
    assert "No space" in store.refused("report", "--output", "/dev/full", status=1)
    assert "exact" in store.refused("report", "--run", "exakt")
