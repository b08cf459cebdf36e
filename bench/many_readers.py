"""Times twelve readers who open each view of the reference night together, `report`, the first
rankings of a long run, and a chain of jobs. Prints a digest of each answer, so that two builds
can be compared on the same `--stores`."""

import argparse
import hashlib
import re
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from os import environ
from pathlib import Path

from bench import product
from bench.figures import Table
from bench.http_readers import BARRIER, READERS, Client
from bench.long_runs import NIGHT_STEPS, ask, fill
from bench.viewer import server

# What each view of the page asks, all at once.
VIEWS = {
    "overview": ("overview?buckets=600", "top?by=step&limit=10", "top?by=node&limit=10",
                 "top?by=op&limit=20"),
    "ranks": ("top?by=node&limit=50", "heatmap?columns=160&rows=16"),
    "hosts": ("top?by=host&limit=50", "heatmap?columns=160&rows=16"),
    "links": ("top?by=link&limit=50",),
    "files": ("top?by=file&limit=50",),
    "time": ("overview?buckets=2", "breakdown?columns=48", "profile?summary=true", "profile?by=op",
             "profile?by=node", "job"),
}


def digest(*answers: bytes) -> str:
    return hashlib.sha256(b"".join(answers)).hexdigest()[:8]


def open_together(address: str, routes: tuple[str, ...]) -> tuple[str, str]:
    """The slowest reader's seconds, and what all of them got."""
    start = time.perf_counter()
    with ThreadPoolExecutor(READERS * len(routes)) as pool:
        bodies = list(pool.map(lambda route: Client(address).get(f"{BARRIER}/{route}")[0],
                               routes * READERS))
    if bodies != bodies[:len(routes)] * READERS:
        raise SystemExit(f"readers got different answers to one of {routes}")
    return f"{time.perf_counter() - start:.2f}", digest(*bodies[:len(routes)])


def record_chain(store: Path, jobs: int) -> Path:
    def record(job: int) -> None:
        product.json_result(product.program("fill_night"), "--store", store, "--run", f"exp-{job}",
                            "--nodes", 8, "--mpi-ops", 4, "--generations", 200, "--seed", job)

    if not store.exists():
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(record, range(jobs)))
    return store


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(prog="bench.many_readers", description=__doc__)
    parser.add_argument("--nights", type=int, default=8, help="the long run's length, or 0")
    parser.add_argument("--jobs", type=int, default=1000, help="of the chain, or 0")
    parser.add_argument("--views", nargs="*", choices=VIEWS, default=list(VIEWS))
    parser.add_argument("--no-report", action="store_true")
    parser.add_argument("--stores", type=Path, help="a folder that keeps them for the next time")
    options = parser.parse_args(arguments)
    table = Table(f"On {product.CORES} cores", "Seconds", "Digest", "Seconds of CPU")
    with product.scratch() as folder, tempfile.TemporaryDirectory() as cache:
        stores = options.stores or folder
        environ["XDG_CACHE_HOME"] = cache

        def row(name: str, store: Path, question: str, output: Path | None = None) -> None:
            answer = ask(store, Path(cache), question)
            # The page's own script differs between builds.
            text = b"".join(re.findall(b'id="report".*?</script>', output.read_bytes(), re.S)
                            ) if output else answer.text
            table.row(name, f"{answer.seconds:.2f}", digest(text), f"{answer.cpu_seconds:.1f}")

        flags = ("--mpi-ops", 100, "--batch", 16)
        night = fill(stores / "night", "fill_night", NIGHT_STEPS, *flags)
        row("A night's first `top`", night, "top")
        for view in options.views:
            with server(["--store", night]) as (address, _):
                table.row(f"{READERS} readers: {view}", *open_together(address, VIEWS[view]), "")
        if not options.no_report:
            row("`report`", night, f"report --output {folder}/page.html", folder / "page.html")
        if options.nights > 0:
            long = fill(stores / f"nights-{options.nights}", "fill_night",
                        options.nights * NIGHT_STEPS, *flags)
            shutil.rmtree(Path(cache) / "lastin")
            row(f"The first `top` of {6 * options.nights} hours", long, "top")
            row("Then `top --by file`", long, "top --by file")
        if options.jobs > 0:
            chain = record_chain(stores / f"chain-{options.jobs}", options.jobs)
            for question in ("top", "top --by host"):
                row(f"`{question}` of {options.jobs} jobs", chain, f"{question} --run exp-*")
    return True


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
