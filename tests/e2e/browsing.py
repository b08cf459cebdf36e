"""The viewer's page in Chromium, for the tests that use it."""

from urllib.parse import urlencode

import pytest
from bench.browser import chromium
from conftest import wait_until
from selenium.webdriver import ActionChains
from viewing import DELAY

OUT_OF_VIEW = """
const faults = [];
if (document.documentElement.scrollWidth > innerWidth) faults.push("the page scrolls sideways");
for (const one of document.querySelectorAll(".card :is(td, .name, .figure, .tag)")) {
  if (one.closest("details:not([open]) ol")) continue;
  const room = (one.parentElement.closest(".what, td") ?? one.closest(".card"));
  const [inner, outer] = [one.getBoundingClientRect(), room.getBoundingClientRect()];
  if (inner.right > outer.right + 1 || inner.bottom > outer.bottom + 1
      || one.scrollWidth > one.clientWidth + 1) faults.push(one.textContent);
}
for (const bar of document.querySelectorAll(".share"))
  if (bar.parentElement.clientWidth < 100) faults.push("a bar has no room");
return faults;"""

# In one turn of the page. The driver aims first and clicks later, and an answer that arrives
# in between can move something else under the pointer.
CLICK_IF_UNCOVERED = """
const one = [...document.querySelectorAll(arguments[0])]
  .find(e => e.textContent.includes(arguments[1]));
one?.scrollIntoView({block: "center", inline: "nearest", behavior: "instant"});
const box = one?.getClientRects()[0];
if (!box) return false;
const [clientX, clientY] = [box.left + box.width / 2, box.top + box.height / 2];
const hit = document.elementFromPoint(clientX, clientY);
if (!one.contains(hit)) return false;
hit.closest("a, button")?.focus({preventScroll: true});
hit.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true, clientX, clientY}));
return true;"""


class Page:
    """Looks and clicks. Each call waits until what it needs is there."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, url, view=None, **fields):
        self.driver.get("about:blank")
        self.driver.get(f"{url}#/{view}?{urlencode(fields)}" if view else url)

    def texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector)

    def shows(self, selector, *words):
        """The text of the first such element that holds all the words."""
        return wait_until(
            lambda: next((t for t in self.texts(selector) if all(w in t for w in words)), None),
            what=f"{selector} with {words}")

    def find(self, selector, words=""):
        return wait_until(lambda: self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".find(e => e.textContent.includes(arguments[1]))", selector, words), what=selector)

    def click(self, selector, words=""):
        wait_until(lambda: self.driver.execute_script(CLICK_IF_UNCOVERED, selector, words),
                   what=f"an uncovered {selector} with {words!r}")

    def press(self, key):
        ActionChains(self.driver).send_keys(key).perform()

    def lacks(self, selector, words=""):
        wait_until(lambda: not any(words in text for text in self.texts(selector)),
                   what=f"no {selector} with {words!r}")

    def script(self, code):
        return self.driver.execute_script(code)

    def shows_the_injected_cause(self):
        self.shows("h1", str(DELAY["step"]))
        self.shows(".lane:has(.is-cause)", f"node {DELAY['node']}", DELAY["op"], "cause", "usually")


@pytest.fixture(scope="module")
def browser():
    with chromium() as driver:
        yield driver


@pytest.fixture
def page(browser):
    yield Page(browser)
    browser.get("about:blank")
    browser.delete_network_conditions()
    browser.set_window_size(1366, 768)
    complaints = [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
    assert not complaints
