"""Clients of `lastin serve` that time their requests and check the answers."""

import itertools
import json
import random
import resource
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from bench import product

BARRIER = "/api/runs/night/barriers/step"
READERS = 12
KEYS = 100_000
KEYS_CHECKED_AGAINST_WHY = 20


class WrongAnswer(Exception):
    pass


def expect(holds: bool, what: str) -> None:
    if not holds:
        raise WrongAnswer(what)


class Client:
    def __init__(self, address: str) -> None:
        self.connection = HTTPConnection(address, timeout=120)

    def get(self, path: str) -> tuple[bytes, float]:
        """The body, and the milliseconds that it took."""
        start = time.perf_counter()
        self.connection.request("GET", path)
        response = self.connection.getresponse()
        body = response.read()
        took_ms = (time.perf_counter() - start) * 1e3
        expect(response.status == 200, f"{path} gave {response.status}: {body[:200]!r}")
        return body, took_ms

    def count_lines(self, path: str) -> int:
        self.connection.request("GET", path)
        response = self.connection.getresponse()
        return sum(piece.count(b"\n") for piece in iter(lambda: response.read(1 << 20), b""))


@dataclass(frozen=True)
class Crowd:
    """Clients that each send these bytes, and then neither send nor read."""

    count: int
    sent: bytes

    @contextmanager
    def connected(self, address: str, server_pid: int) -> Iterator[list[socket.socket]]:
        """Oldest first. The server is held to the usual limit on open files."""
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        resource.prlimit(server_pid, resource.RLIMIT_NOFILE, (1024, 1024))
        host, port = address.split(":")
        with ExitStack() as stack:
            clients = []
            for _ in range(self.count):
                clients.append(stack.enter_context(socket.create_connection((host, int(port)), 60)))
                clients[-1].sendall(self.sent)
            yield clients


ASK_FOR_SCRIPT = b"GET /app.js HTTP/1.1\r\nHost: localhost\r\n\r\n"
CROWDS = {
    "200 idle": Crowd(200, b""),
    "3000 idle": Crowd(3000, b""),
    "3000 unfinished": Crowd(3000, b"GET /api/runs HTTP/1.1\r\nHost: loc"),
    "1000 that never read": Crowd(1000, ASK_FOR_SCRIPT * 40),
}


def popular_keys(generations: int) -> list[int]:
    """Generations from all over the run, the most asked for first."""
    return random.Random(0).sample(range(generations), min(KEYS, generations))


def read_unevenly(address: str, generations: int, until: float,
                  seed: int) -> tuple[list[float], dict[int, bytes]]:
    """One reader that asks without a pause, for keys of Zipf's distribution."""
    keys = popular_keys(generations)
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(keys) + 1)))
    chooser, client = random.Random(seed), Client(address)
    times_ms = []
    bodies: dict[int, bytes] = {}
    while time.monotonic() < until:
        key = chooser.choices(keys, cum_weights=weights)[0]
        body, took_ms = client.get(f"{BARRIER}/generations/{key}")
        times_ms.append(took_ms)
        answer = json.loads(body)
        expect((answer["generation"], answer["state"]) == (key, "saved"), f"generation {key}")
        expect(bodies.setdefault(key, body) == body, f"generation {key} changed")
    return times_ms, {key: bodies[key] for key in keys[:KEYS_CHECKED_AGAINST_WHY] if key in bodies}


def twelve_readers(address: str, generations: int, seconds: float, store: list[str | Path],
                   midway: Callable[[], None] = lambda: None) -> list[float]:
    """The milliseconds of every request. `store` holds the flags with which `why` checks them."""
    until = time.monotonic() + seconds
    with ProcessPoolExecutor(READERS) as pool:
        jobs = [pool.submit(read_unevenly, address, generations, until, seed)
                for seed in range(READERS)]
        time.sleep(seconds / 2)
        midway()
        results = [job.result() for job in jobs]
    for key, body in {pair for _, bodies in results for pair in bodies.items()}:
        printed = product.json_result(
            product.program("lastin"), "why", "step", key, "--run", "night", "--json", *store)
        expect(printed == json.loads(body), f"generation {key} is not what `why` prints")
    return [took_ms for times_ms, _ in results for took_ms in times_ms]
