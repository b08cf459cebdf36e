"""The HTTP API of `lastin serve`, on runs that real processes recorded."""

import contextlib
import io
import itertools
import json
import os
import re
import resource
import select
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote, urlsplit

import pandas
import psutil
import pytest
import requests
from bench.http_readers import ASK_FOR_SCRIPT, CROWDS
from conftest import BUILD, LASTIN, ROOT, Lastin, wait_until
from live_run import start_collectors
from standing import Collectors
from viewing import DELAY, MARKUP, ODD_BARRIER, ODD_OPS, in_a_row, record, ring, serve, start_server

STEP = "api/runs/night/barriers/step"
NOBODY = 65534
# As docs/http-api.md promises.
MAX_WAITING, MAX_UNSENT_BYTES = 512, 32 << 20


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("serve"))) as lastin:
        record(lastin, "odd run", in_a_row(ODD_OPS, ODD_BARRIER, MARKUP), "--simulate")
        record(lastin, "dots", in_a_row(["op"], "..", "op"), "--simulate")
        filler = lastin.spawn(BUILD / "bin/fill_night", "--run", "large", "--generations", 100_001)
        filler.wait()
        for leftover in lastin.folder.glob("*.undelivered"):  # Slow collectors, as under TSan.
            lastin.run("recover", leftover)
        assert lastin.json("barriers")[0]["saved"] == 100_001
        record(lastin, "night", ring())
        yield lastin


@pytest.fixture(scope="module")
def url(store):
    return serve(store)[1]


def get(address, status=200, headers=None, **parameters):
    response = requests.get(address, params=parameters, headers=headers, timeout=60)
    assert response.status_code == status, response.text
    return response


def connect(url):
    return socket.create_connection(("127.0.0.1", urlsplit(url).port), timeout=20)


def test_a_generation_is_what_why_prints(store, url):
    for generation in (0, DELAY["step"], 5000):
        printed = store.run("why", "step", generation, "--json").stdout
        assert get(f"{url}{STEP}/generations/{generation}").text == printed


def test_rankings_and_catalogue_are_those_of_the_terminal(store, url):
    assert get(f"{url}api/runs").json()["rows"] == store.json("runs")
    assert get(f"{url}api/runs/night/barriers").json()["rows"] == store.json("barriers")
    for by in ("step", "node", "host", "op"):
        rows = store.json("top", "step", "--by", by, "--limit", 3)
        assert rows and get(f"{url}{STEP}/top", by=by, limit=3).json()["rows"] == rows
        assert get(f"{url}api/runs/night/top", by=by, limit=3).json()["rows"] == rows


def test_streams_are_those_of_the_terminal(store, url):
    listed = store.run("list", "step", "--json", "--chains", "--from", 3).stdout
    assert get(f"{url}{STEP}/generations", chains="true", **{"from": 3}).text == listed
    for form in ("csv", "perfetto"):
        exported = store.run("export", "step", "--format", form).stdout
        assert get(f"{url}{STEP}/export", format=form).text.splitlines() == exported.splitlines()


def test_the_overview_hides_no_spike_at_any_zoom(url):
    for buckets in (2, 7, 2000):
        overview = get(f"{url}{STEP}/overview", buckets=buckets).json()
        worst = max(overview["buckets"], key=lambda bucket: bucket["max_ns"])
        assert (worst["slowest"], worst["cause"]["node"]) == (DELAY["step"], DELAY["node"])


def test_twelve_readers_get_the_same_bytes(store, url):
    expected = store.run("list", "step", "--json", "--chains").stdout.splitlines(keepends=True)

    def read_all(_):
        with requests.Session() as session:
            return [session.get(f"{url}{STEP}/generations/{g}").text for g in range(100)]

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(read_all, range(12))) == [expected] * 12


def test_names_stay_text_in_paths(url):
    path = f"{url}api/runs/odd%20run/barriers/{quote(ODD_BARRIER, safe='')}"
    answer = get(f"{path}/generations/39").json()
    assert (answer["barrier"], answer["cause"]["op"]) == (ODD_BARRIER, MARKUP)
    assert [link["op"] for link in answer["chain"]][:4] == ODD_OPS[::-1]
    assert len(pandas.read_csv(io.StringIO(get(f"{path}/export", format="csv").text))) == 40
    dots = get(f"{url}api/runs/dots/barriers/-/generations/1", barrier="..")
    assert dots.json()["barrier"] == ".."


@pytest.mark.parametrize("path, status, words", [
    ("api/runs/nigth/barriers", 404, "night"),
    ("api/runs/night/barriers/stpe/generations/1", 404, "step"),
    ("api/runs/%FF%00/barriers", 404, "run"),
    ("../../etc/passwd", 404, "no such route"),
    (f"{STEP}/generations/-1", 400, "generation"),
    (f"{STEP}/generations/{2 ** 64}", 400, "generation"),
    (f"{STEP}/overview?buckets=2001", 400, "2,?000"),
    (f"{STEP}/overview?form=3", 400, "from, to, buckets"),
    (f"{STEP}/heatmap?rows=0", 400, "rows"),
    (f"{STEP}/top?by=colour", 400, "node"),
    (f"{STEP}/top?limit=1001", 400, "1,?000"),
    (f"{STEP}/top?node={2 ** 32 + 2}", 400, "node"),
    (f"{STEP}/compare", 400, "before"),
    (f"{STEP}/export?format=xml", 400, "csv or perfetto"),
    ("api/runs/large/barriers/step/export?format=perfetto", 400, "100,?000"),
    (f"{STEP}/generations?to={10 ** 15}", 400, "1,?000,?000"),
])
def test_a_bad_request_is_told_why(url, path, status, words):
    assert re.search(words, get(url + path, status).json()["error"])


@pytest.mark.parametrize("request_text, status", [
    ("POST /api/runs HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999999999\r\n\r\n", b"405"),
    ("GET /api/runs HTTP/1.1\r\nHost: localhost\r\nX: ".ljust(16 * 1024, "x"), b"400"),
], ids=["body", "headers"])
def test_an_oversized_request_is_refused_before_its_end(url, request_text, status):
    with connect(url) as client:
        client.sendall(request_text.encode())
        assert client.makefile("rb").read().split()[1] == status


def test_downloads_are_bounded_and_an_abandoned_one_frees_its_place(url):
    address = f"{url}api/runs/large/barriers/step/generations?chains=1"
    with contextlib.ExitStack() as stack:
        for _ in range(12):
            assert stack.enter_context(requests.get(address, stream=True)).status_code == 200
        get(address, 429, to=1)
        get(f"{url}{STEP}/generations/1")
    wait_until(lambda: requests.get(f"{address}&to=1").status_code == 200)


def test_it_answers_again_once_frozen_collectors_are_back(lastin):
    standing = Collectors(lastin).start().ready()
    record(lastin, "night", ring(), "--simulate", *standing.flags)
    address = f"{serve(lastin, *standing.flags)[1]}{STEP}/generations/1"
    get(address)
    standing.send(signal.SIGSTOP)
    for _ in range(3):
        get(address, 503)
    standing.send(signal.SIGCONT)
    wait_until(lambda: requests.get(address).status_code == 200)


def test_other_sites_cannot_read_a_loopback_viewer(url):
    get(f"{url}api/runs", 403, {"Host": "rebound.example"})
    get(f"{url}api/runs", 403, {"Origin": "http://other.example"})
    headers = get(f"{url}api/runs").headers
    assert "Access-Control-Allow-Origin" not in headers
    assert "frame-ancestors 'none'" in headers["Content-Security-Policy"]


def test_any_other_address_gets_a_token(store):
    link = urlsplit(serve(store, listen="0.0.0.0:0")[1])
    local = f"http://127.0.0.1:{link.port}/"
    token = link.query.removeprefix("token=")
    assert len(token) >= 32
    for path in ("", "api/runs", f"{STEP}/generations/1"):
        get(local + path, 401)
        get(local + path, 401, token=token[:-1])
        get(local + path, token=token)
        get(local + path, headers={"Authorization": f"Bearer {token}"})


def status_for_nobody(lastin, address, *headers):
    """What a second real user gets."""
    client = lastin.spawn("curl", "-gs", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}",
                          *headers, address, user=NOBODY, group=NOBODY, extra_groups=[], cwd="/")
    return int(client.communicate(timeout=60)[0])


@pytest.mark.parametrize("listen, standing", [
    ("127.0.0.1:0", False), ("127.0.0.2:0", False), ("localhost:0", False), ("127.0.0.1:0", True)])
def test_another_user_needs_the_token(store, listen, standing):
    flags = start_collectors(store) if standing else []
    printed = start_server(store, *flags, listen=listen)[1]
    link = printed["url"]
    get(f"{link}api/runs")
    for path in ("", "api/runs", f"{STEP}/generations/1", f"{STEP}/export?format=csv"):
        assert status_for_nobody(store, link + path) == 401
    assert status_for_nobody(store, printed["token_url"]) == 200
    bearer = f"Authorization: Bearer {printed['token']}"
    assert status_for_nobody(store, f"{link}api/runs", "-H", bearer) == 200


def test_the_owner_is_known_after_it_has_finished_sending(url):
    with connect(url) as client:
        client.sendall(b"GET /api/runs HTTP/1.0\r\nHost: localhost\r\n\r\n")
        client.shutdown(socket.SHUT_WR)
        assert client.makefile("rb").read().split()[1] == b"200"


def test_nobody_is_the_owner_where_users_cannot_be_told_apart(store):
    server = store.spawn("unshare", "--user", LASTIN, "serve", "--listen", "127.0.0.1:0", "--json")
    printed = json.loads(server.stdout.readline())
    get(f"{printed['url']}api/runs", 401)
    get(f"{printed['url']}api/runs", token=printed["token"])


def held_open(server, clients):
    """How many of them the server has not closed, by the kernel's account of its descriptors."""
    peers = {one.raddr for one in psutil.Process(server.pid).connections("tcp4")}
    return sum(client.getsockname() in peers for client in clients)


@pytest.mark.parametrize("crowd", CROWDS.values(), ids=CROWDS)
def test_idle_and_slow_clients_block_nobody(store, crowd):
    """A server that gives each client a thread could answer only after it had given up on them, or
    had made more threads. bench.slow_clients has the time and the memory."""
    process, link = serve(store)
    script_bytes = len(get(f"{link}app.js").content)
    room = MAX_UNSENT_BYTES // script_bytes if ASK_FOR_SCRIPT in crowd.sent else MAX_WAITING
    address = f"{link}api/runs/large/barriers/step/generations?to=30000"
    with (requests.get(address, stream=True, timeout=60) as download,
          crowd.connected(urlsplit(link).netloc, process.pid) as clients, connect(link) as healthy):
        healthy.sendall(f"GET /{STEP}/generations/1 HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        # A download that is left unread for 30 s is ended, however slow the build.
        lines, taken = download.iter_lines(), 0
        answer = select.poll()
        answer.register(healthy, select.POLLIN)
        while not answer.poll(10_000):
            taken += len(list(itertools.islice(lines, 2000)))
            assert taken < 30_000, "the healthy client got no answer"
        assert healthy.makefile("rb").read().split()[1] == b"200"
        # The healthy client and the download may each have taken a place.
        assert held_open(process, clients) >= min(crowd.count, room - 2)
        assert psutil.Process(process.pid).num_threads() < crowd.count
        assert taken + len(list(lines)) == 30_001
        wait_until(lambda: held_open(process, clients) <= room, what="the bound on waiting clients")


def test_no_answer_is_made_while_earlier_ones_are_unread(lastin):
    """So a client that never reads holds one answer, however many it has asked for."""
    record(lastin, "earlier", ring(), "--simulate")
    link = serve(lastin)[1]
    with connect(link) as client:
        client.sendall(ASK_FOR_SCRIPT * 40 + b"GET /api/runs HTTP/1.0\r\nHost: localhost\r\n\r\n")
        record(lastin, "later", ring(), "--simulate")
        wait_until(lambda: len(get(f"{link}api/runs").json()["rows"]) == 2)
        answers = client.makefile("rb").read().split(b"HTTP/1.1 200 OK\r\n")[1:]
    assert len(answers) == 41 and b'"later"' in answers[-1]


def test_a_token_file_as_an_editor_saves_it(store):
    path = store.folder / "my token"
    path.write_bytes(b"\xef\xbb\xbf0123456789&+/=abc\r\n")
    link = serve(store, "--token-file", path)[1]
    get(link)
    get(link.split("?")[0], 401)


def test_a_bad_start_is_one_line(store, url):
    assert "already in use" in store.refused("serve", "--listen", urlsplit(url).netloc)
    for address in ("8642", "127.0.0.1:", "127.0.0.1:0,0", "127.0.0.1:99999"):
        assert address in store.refused("serve", "--listen", address)
    assert "nowhere" in store.refused("serve", "--store", "nowhere")
    assert "night" in store.refused("serve", "--run", "nigth")


def test_ctrl_c_ends_it_cleanly(store):
    process, link = serve(store)
    get(link)
    process.send_signal(signal.SIGINT)
    assert process.communicate(timeout=60) == ("", "") and process.returncode == 0


def test_the_manuals_notebook_example_runs(url, capsys):
    example = re.search(r"```python\n(.*?)```", (ROOT / "docs/http-api.md").read_text(), re.S)[1]
    assert len(example.splitlines()) <= 10
    exec(example.replace("http://127.0.0.1:8642/", url), {})
    assert f"'node': {DELAY['node']}" in capsys.readouterr().out


def test_a_profile_is_the_same_from_the_command_and_the_route(lastin):
    assert lastin.spawn(BUILD / "bin/fill_solver", "--generations", 20_000).wait() == 0
    route = serve(lastin)[1] + "api/runs/solver/barriers/world/profile"
    ranks = lastin.json("profile", "--by", "rank")
    assert [row["node"] for row in ranks] == [7, 6, 5, 4, 3, 2, 1, 0]
    assert sum(row["last"] for row in ranks) == 20_000
    assert requests.get(route, {"by": "node", "limit": 3}).json()["rows"] == ranks[:3]
    [whole] = lastin.json("profile", "--summary")
    assert whole["load_balance"] == pytest.approx(11.5 / 15, abs=1e-4)
    summary = lastin.json("profile", "--summary", "--from", 5000)
    work_ns = [row["work_ns"] for row in lastin.json("profile", "--by", "rank", "--from", 5000)]
    assert summary[0]["load_balance"] == pytest.approx(sum(work_ns) / 8 / max(work_ns), abs=1e-4)
    # A range has its own delays, and not its share of the whole run's.
    assert summary[0]["load_balance"] == pytest.approx(whole["load_balance"], abs=0.01)
    assert requests.get(route, {"summary": "true", "from": 5000}).json()["rows"] == summary
    assert requests.get(route, {"by": "step"}).status_code == 400
    assert requests.get(route).json()["rows"] == lastin.json("profile")


def test_rankings_of_a_large_run_share_one_querys_memory(lastin):
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 512, "steps": 12, "barriers": {"step": "all"},
        "ops": [{"name": "op0", "us": 2_000_000, "after": [{"barrier": "step", "lag": 1}]},
                *({"name": f"op{at}", "us": 2_000_000, "after": [{"op": f"op{at - 1}"}]}
                  for at in range(1, 9)),
                {"name": "end", "after": [{"op": "op8"}], "arrive": "step"}]}))
    server, url = serve(lastin)

    def peak_kb_after(readers):
        with ThreadPoolExecutor(readers) as pool:
            address = f"{url}api/runs/{lastin.json('runs')[0]['run']}/barriers/step/top"
            assert len(set(pool.map(lambda _: get(address, by="node").text,
                                    range(3 * readers)))) == 1
        status = Path(f"/proc/{server.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0])

    assert 2 * peak_kb_after(1) > peak_kb_after(12)


def test_many_barriers_do_not_multiply_by_the_readers(lastin):
    names = [f"b{index}" for index in range(5000)]
    waits = [{"barrier": names[-1], "lag": 1}, *({"barrier": name} for name in names)]
    lastin.run("replay", "--simulate", "--run", "many", lastin.workload({
        "nodes": 1, "steps": 1, "barriers": dict.fromkeys(names, "all"),
        "ops": [{"name": name, "after": [wait], "arrive": name}
                for name, wait in zip(names, waits)]}))
    server, url = serve(lastin)
    with ThreadPoolExecutor(12) as pool:
        answers = pool.map(lambda _: get(f"{url}api/runs/many/barriers").text, range(12))
        assert len(set(answers)) == 1
        assert len(set(pool.map(lambda _: get(f"{url}api/runs").text, range(12)))) == 1
    status = Path(f"/proc/{server.pid}/status").read_text()
    assert int(status.partition("VmHWM:")[2].split()[0]) < 128 * 1024


def test_the_owner_is_known_when_the_last_descriptor_goes_to_the_connection(lastin):
    record(lastin, "night", in_a_row(["op"], "step", "op"), "--simulate")
    server, url = serve(lastin)
    taken = {int(name) for name in os.listdir(f"/proc/{server.pid}/fd")}
    limit = sorted(set(range(max(taken) + 5)) - taken)[3] + 1
    resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as idle:
        for _ in range(3):
            idle.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
        assert requests.get(url, timeout=60).status_code == 200
