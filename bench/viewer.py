"""Times every route of `lastin serve`, its memory and the page's first picture, by store size."""

import argparse
import json
import os
import random
import re
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import chain
from pathlib import Path
from urllib.parse import urlsplit

from bench import product
from bench.browser import chromium
from bench.figures import Table, quantile
from bench.http_readers import BARRIER, READERS, Client, WrongAnswer, expect, twelve_readers

Store = list[str | Path]
Figures = dict[str, str]

NIGHT = 864_000
WINDOWS = 40
FIRST_PICTURE = """const done = arguments[0];
const look = () => document.querySelector(".means") ? done(performance.now()) : setTimeout(look, 5);
look();"""

# As the page asks. {window} is a random stretch of the run, and {g} a generation.
ROUTES = {
    "overview": "overview?buckets=600&{window}",
    "top by step": "top?by=step&limit=50&{window}",
    "top by node": "top?by=node&{window}",
    "top by host": "top?by=host&{window}",
    "top by op": "top?by=op&{window}",
    "a node's steps": "top?limit=50&node={node}&{window}",
    "an op's steps": "top?limit=50&op=advect&{window}",
    "heatmap": "heatmap?columns=160&{window}",
    "compare": "compare?before=earlier",
    "explanation": "generations/{g}/explanation",
    "next-slow": "generations/{g}/next-slow",
}


@contextmanager
def background(*command: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def server(store: Store) -> Iterator[tuple[str, int]]:
    """Its address and its process id."""
    with background(product.program("lastin"), "serve", "--listen", "127.0.0.1:0", "--json",
                    *store) as process:
        assert process.stdout
        yield urlsplit(json.loads(process.stdout.readline())["url"]).netloc, process.pid


def filler(store: Store, run: str, generations: int, *flags: object) -> list[object]:
    return [product.program("fill_night"), *store, "--run", run, "--generations", generations,
            "--seed", int.from_bytes(run.encode(), "big") % 1000, *flags]


def latencies(times_ms: list[float]) -> str:
    return f"{quantile(times_ms, .5):.1f} / {quantile(times_ms, .99):.1f} / {max(times_ms):.0f}"


def readers_beside_a_writer(address: str, store: Store, generations: int, seconds: float,
                            victim: "subprocess.Popen[str] | None" = None) -> str:
    run = f"live-{os.urandom(4).hex()}"
    with product.started(*filler(store, run, int(4000 * (seconds + 2)), "--rate", 4000)) as writer:
        time.sleep(1)
        times_ms = twelve_readers(address, generations, seconds, store,
                                  victim.kill if victim else lambda: None)
        writer.communicate()
    return latencies(times_ms)


def browse(address: str, generations: int, seed: int) -> dict[str, list[float]]:
    """Over the whole run, then over windows of every size from ten generations up."""
    chooser, client = random.Random(seed), Client(address)
    times_ms: dict[str, list[float]] = {name: [] for name in ROUTES}
    for turn in range(WINDOWS):
        size = round(generations * (10 / generations) ** (turn / WINDOWS))
        first = chooser.randint(0, generations - size)
        values = {"window": f"from={first}&to={first + size - 1}", "g": first, "node": 2047}
        answers = {}
        for name, route in ROUTES.items():
            body, took_ms = client.get(f"{BARRIER}/{route.format(**values)}")
            answers[name] = json.loads(body)
            times_ms[name].append(took_ms)
        spike = max(bucket["max_ns"] for bucket in answers["overview"]["buckets"])
        expect(answers["overview"]["saved"] == size, "the overview misses generations")
        expect(spike == answers["top by step"]["rows"][0]["duration_ns"], "a spike is hidden")
        expect(answers["heatmap"]["rows"][0]["lost_ns"] ==
               answers["top by node"]["rows"][0]["lost_ns"], "heat map and ranking disagree")
    return times_ms


def time_routes(address: str, generations: int) -> Figures:
    """For one reader, and then all routes together for twelve at once."""
    alone = browse(address, generations, READERS)
    figures = {name: f"{statistics.median(ms):.1f} / {max(ms):.0f}" for name, ms in alone.items()}
    with ProcessPoolExecutor(READERS) as pool:
        each = pool.map(partial(browse, address, generations), range(READERS))
        figures["12 browse"] = latencies([ms for one in each for ms in chain(*one.values())])
    return figures


def stream_rate(address: str, route: str, generations: int, heading_lines: int) -> str:
    start = time.perf_counter()
    lines = Client(address).count_lines(f"{BARRIER}/{route}")
    took_s = time.perf_counter() - start
    expect(lines == generations + heading_lines, f"{route} gave {lines} lines")
    return f"{generations / took_s / 1e3:,.0f}"


def crowd(address: str, generations: int) -> None:
    """For the memory figure: the largest answers that may be asked for, on 72 connections."""
    routes = ["top?by=step&limit=1000", "top?by=node&limit=1000", "overview?buckets=2000",
              "heatmap?columns=256&rows=64", f"export?format=perfetto&from={generations - 2000}"]
    with ThreadPoolExecutor(6 * READERS) as pool:
        list(pool.map(lambda route: Client(address).count_lines(f"{BARRIER}/{route}"), routes * 24))


def first_picture_ms(address: str) -> str:
    with chromium() as browser:
        browser.get(f"http://{address}/#/overview?run=night")
        return f"{browser.execute_async_script(FIRST_PICTURE):.0f}"


def peak_memory_mb(pid: int) -> str:
    """The most that was ever resident, mapped files included."""
    peak_kb = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return f"{int(peak_kb) / 1e3:.0f}"


def measure(store: Store, generations: int, seconds: float,
            victim: "subprocess.Popen[str] | None" = None) -> Figures:
    product.json_result(*filler(store, "earlier", min(generations, NIGHT)))
    product.json_result(*filler(store, "night", generations))
    with server(store) as (address, pid):
        figures = {"first picture": first_picture_ms(address)}
        figures |= time_routes(address, generations)
        figures["JSON lines, 1000/s"] = stream_rate(address, "generations", generations, 0)
        figures["CSV, 1000/s"] = stream_rate(address, "export?format=csv", generations, 1)
        figures["12 readers"] = readers_beside_a_writer(address, store, generations, seconds)
        figures["a collector dies"] = (
            readers_beside_a_writer(address, store, generations, 2, victim) if victim else "-")
        crowd(address, generations)
        figures["memory, MB"] = peak_memory_mb(pid)
    return figures


def measure_folder(generations: int, seconds: float) -> Figures:
    with product.scratch() as folder:
        return measure(["--store", folder / "store"], generations, seconds)


def measure_collectors(generations: int, seconds: float) -> Figures:
    with product.scratch() as folder, ExitStack() as stack:
        with ExitStack() as ports:
            taken = [ports.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
            addresses = [f"127.0.0.1:{one.getsockname()[1]}" for one in taken]
        (folder / "key").write_text(os.urandom(16).hex())
        store: Store = ["--collectors", ",".join(addresses), "--key-file", folder / "key"]
        collectors = [stack.enter_context(background(
            product.program("lastin"), "collector", "--data", folder / str(slot),
            "--listen", address, *store)) for slot, address in enumerate(addresses)]
        figures = measure(store, generations, seconds, victim=collectors[0])
    return figures


def main(argv: list[str]) -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folders", type=int, nargs="*", default=[2400, NIGHT, 10 * NIGHT],
                        help="generations in each store that is a folder")
    parser.add_argument("--collectors", type=int, nargs="*", default=[NIGHT],
                        help="and in each on standing collectors")
    parser.add_argument("--seconds", type=float, default=5, help="for the twelve readers")
    options = parser.parse_args(argv)
    try:
        columns = {f"{size:,}": measure_folder(size, options.seconds) for size in options.folders}
        columns |= {f"{size:,} on collectors": measure_collectors(size, options.seconds)
                    for size in options.collectors}
    except WrongAnswer as error:
        print("Wrong answer:", error)
        return False
    table = Table("ms", *columns)
    for name in next(iter(columns.values())):
        table.row(name, *(figures[name] for figures in columns.values()))
    return True


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
