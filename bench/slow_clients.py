"""Times one request to `lastin serve` behind a crowd of idle or slow clients, and its memory."""

import argparse
import sys
from pathlib import Path

from bench import product
from bench.figures import Table, median_and_range
from bench.http_readers import BARRIER, CROWDS, Client, Crowd
from bench.viewer import filler, peak_memory_mb, server


def measure(store: list[str | Path], crowd: Crowd) -> tuple[float, float]:
    """On a new server: the request's milliseconds, and the peak memory in MB."""
    with server(store) as (address, pid):
        download = Client(address)
        download.connection.request("GET", f"{BARRIER}/generations")
        with download.connection.getresponse(), crowd.connected(address, pid):
            _, took_ms = Client(address).get(f"{BARRIER}/generations/1")
            return took_ms, float(peak_memory_mb(pid))


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args(arguments)
    with product.scratch() as folder:
        store: list[str | Path] = ["--store", folder]
        product.json_result(*filler(store, "night", 100_000))
        table = Table("Other clients", "One generation, ms", "Server's peak memory, MB")
        for name, crowd in CROWDS.items():
            times_ms, peaks_mb = zip(*(measure(store, crowd) for _ in range(options.repeats)))
            table.row(name, median_and_range(times_ms), median_and_range(peaks_mb, 0))


if __name__ == "__main__":
    main(sys.argv[1:])
