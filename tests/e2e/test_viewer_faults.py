"""What the viewer shows when its server, the collectors, the run or its link fail it."""

import signal

from browsing import browser, page  # noqa: F401
from conftest import free_ports
from live_run import FOREVER, family, kill_all, lockstep, replay_node, wait_for_saved
from selenium.webdriver import Keys
from standing import Collectors
from viewing import record, ring, serve, start_server


def test_it_recovers_from_a_server_that_stops_or_hangs(page, lastin):
    record(lastin, "night", ring(), "--simulate")
    address = f"127.0.0.1:{free_ports(1)[0]}"
    server, url = serve(lastin, listen=address)
    page.open(url)
    page.shows("h2", "Step time")
    server.terminate()
    server.wait()
    page.click("nav a", "Who cost the most")
    page.shows("[role=alert]", "does not answer")
    server, _ = serve(lastin, listen=address)
    page.shows("table.blame", "node 2")
    page.lacks("[role=alert]")

    server.send_signal(signal.SIGSTOP)
    page.click("nav a", "Overview")
    page.shows("[role=alert]", "suspended")
    server.send_signal(signal.SIGCONT)
    page.shows("h2", "Step time")
    page.lacks("[role=alert]")


def test_a_paused_or_killed_run_is_not_called_live(page, lastin):
    standing = Collectors(lastin).start().ready()
    launcher = lastin.start("replay", lastin.workload(lockstep(3, FOREVER)), *standing.flags)
    wait_for_saved(lastin, 10, *standing.flags)
    page.open(serve(lastin, *standing.flags)[1])
    page.shows("header", "● live")
    node = replay_node(launcher, 2)
    node.suspend()
    page.shows("header [role=status]", "waits for node 2")
    assert "live" not in page.shows(".tag.state")
    node.resume()
    page.shows("header", "● live")

    # All at once, as when the machine is lost, so that nobody leaves a note.
    launcher.send_signal(signal.SIGSTOP)
    kill_all([*family(launcher), launcher])
    words = page.shows("header [role=status]", "is silent")
    assert words in lastin.run("status", *standing.flags).stdout
    assert "live" not in page.shows(".tag.state")


def test_without_two_collectors_the_figures_are_unknown(page, lastin):
    standing = Collectors(lastin).start().ready()
    record(lastin, "night", ring(), "--simulate", *standing.flags)
    url = serve(lastin, *standing.flags)[1]
    standing.kill(0, 1)
    page.open(url, "overview", run="night")
    page.shows(".figures", "unknown")
    page.shows("[role=alert]", "collector")
    page.lacks("main", "Loading")
    assert not [words for words in ("pending", "no such steps", "No delay")
                if words in page.shows("main")]
    standing.start(0, 1)
    page.shows(".figures", "100steps saved")
    page.lacks("[role=alert]")


def test_a_link_never_leads_to_a_later_run_of_the_same_name(page, lastin):
    record(lastin, "night", ring(), "--simulate")
    printed = serve(lastin, "--run", "night")[1]
    page.open(printed.split("#")[0], "overview", run="night")
    page.shows("h2", "steps 0 to 99")
    copied = page.driver.current_url
    lastin.run("delete", "--run", "night")
    record(lastin, "night", ring(steps=50, delays=[]), "--simulate")
    for link in printed, copied:
        page.open(link)
        page.shows("[role=alert]", "night", "is gone")
    page.click("main a", "other run named night")
    page.shows("h2", "steps 0 to 49")


def test_a_missing_token_is_explained_and_can_be_given(page, lastin):
    record(lastin, "night", ring(), "--simulate")
    printed = start_server(lastin, "--token-file", lastin.key_file())[1]
    for given in printed["token"], printed["token_url"]:
        page.open(printed["url"].split("?")[0], "step", generation=60)
        page.shows("h1", "needs its token")
        page.find("input").send_keys(given + Keys.ENTER)
        page.shows_the_injected_cause()
