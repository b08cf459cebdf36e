"""Healthy standing collectors: many runs, the key, bad input and metrics."""

import os
import socket
import struct

import psutil
import pytest
import requests
from conftest import free_ports, wait_until
from live_run import SANITIZED, lockstep, saved
from standing import Collectors, listing, record, result_of, start_load


def test_seven_collectors_share_many_runs(lastin):
    runs, barriers, rate = (10, 100, 1000) if SANITIZED else (100, 1000, 10_000)
    collectors = Collectors(lastin, 7).start().ready()
    result = result_of(start_load(lastin, *collectors.flags, "--runs", runs, "--barriers", barriers,
                                  "--readers", 2, rate=rate, seconds=4))
    assert (result["dropped"], result["undelivered"]) == (0, 0)
    assert result["read_back"]["checked"] == result["saved"] > 3 * rate
    assert "max_ms" in result["saving_quiet"]
    assert len(lastin.json("runs", *collectors.flags)) == runs
    collectors.whole_again()
    held = [row["barriers"] for row in lastin.json("status", *collectors.flags)]
    assert sum(held) == 3 * barriers and min(held) > 3 * barriers / 7 / 2


def test_without_the_key_nothing_is_read_or_written(lastin):
    collectors = Collectors(lastin).start().ready()
    count = record(lastin, *collectors.flags)
    wrong = [*collectors.flags[:3], lastin.key_file("wrong")]
    workload = lastin.workload(lockstep(2, 5))
    for command in ["runs"], ["why", "step", 0], ["delete", "--run", "load"], ["replay", workload]:
        assert "another key" in lastin.refused(*command, *wrong)
    assert [row["saved"] for row in lastin.json("runs", *collectors.flags)] == [count]


def test_a_key_file_as_editors_save_it_and_a_list_in_another_order_work(lastin):
    collectors = Collectors(lastin).start().ready()
    edited = lastin.folder / "ключ file"
    edited.write_bytes(b"\xef\xbb\xbf" + collectors.flags[3].read_bytes() + b"\r\n")
    turned = collectors.addresses[1:] + collectors.addresses[:1]
    by_name = ",".join(turned).replace("127.0.0.1", "localhost")
    flags = ["--collectors", by_name, "--key-file", edited]
    assert record(lastin, *flags) == saved(lastin, *collectors.flags) > 0
    assert listing(lastin, *flags) == listing(lastin, *collectors.flags)
    collectors.whole_again()


def test_junk_is_refused_in_bounded_memory_and_is_counted(lastin):
    collectors = Collectors(lastin)
    [port] = free_ports(1)
    collectors.start(0, more=["--metrics", f"127.0.0.1:{port}"]).start(1, 2).ready()
    host, own_port = collectors.addresses[0].split(":")
    greeting = b"lastin1?" + os.urandom(32)
    junk = [b"", b"GET / HTTP/1.1\r\n\r\n" * 9, os.urandom(5000), greeting[:20],
            greeting + struct.pack("<I", 2**32 - 1) + bytes(5000),
            greeting + struct.pack("<I", 16) + os.urandom(16)]
    process = psutil.Process(collectors.processes[0].pid)
    before = process.memory_info().rss
    for message in junk * 50:
        with socket.create_connection((host, own_port)) as connection:
            connection.sendall(message)
    idle = [socket.create_connection((host, own_port)) for _ in range(700)]
    assert SANITIZED or process.memory_info().rss - before < 8e6
    assert process.num_threads() < 30

    collectors.kill(1)
    count = record(lastin, *collectors.flags)
    assert count > 0
    for connection in idle:
        connection.close()

    def metrics():
        lines = requests.get(f"http://127.0.0.1:{port}/metrics").text.splitlines()
        return {name: int(value) for name, value in (x.split() for x in lines if x[0] != "#")}

    wait_until(lambda: metrics()["lastin_generations_total"] == count)
    wait_until(lambda: metrics()["lastin_refused_connections_total"] >= 1000)
    assert (metrics()["lastin_ready"], metrics()["lastin_runs"]) == (1, 1)


@pytest.mark.parametrize("change, words", [
    (lambda c: {}, "in use by another collector"),
    (lambda c: {"--data": "other"}, "the port is taken"),
    (lambda c: {"--data": c.folder(1), "--listen": c.addresses[2]}, "belongs to collector 2 of 3"),
    (lambda c: {"--data": "key/below"}, "choose another folder"),
    (lambda c: {"--listen": "127.0.0.1:1"}, "this one included"),
    (lambda c: {"--collectors": ",".join(c.addresses[:2])}, "give 3 to 64"),
    (lambda c: {"--collectors": ",".join(c.addresses + ["nowhere"])}, "give HOST:PORT"),
    (lambda c: {"--collectors": ",".join(c.addresses * 2)}, "twice"),
    (lambda c: {"--key-file": "missing"}, "cannot read the key file"),
    (lambda c: {"--key-file": "/dev/null"}, "must hold 16 to"),
])
def test_a_collector_that_cannot_start_says_why_in_one_line(lastin, change, words):
    collectors = Collectors(lastin).start().ready()
    collectors.kill(1, 2)
    flags = {"--data": collectors.folder(0), "--listen": collectors.addresses[0],
             **dict(zip(collectors.flags[::2], collectors.flags[1::2])), **change(collectors)}
    assert words in lastin.refused("collector", *(word for pair in flags.items() for word in pair))


def test_the_metrics_count_peers_that_have_died_until_they_are_back(lastin):
    [port] = free_ports(1)
    collectors = Collectors(lastin)
    collectors.start(0, more=["--metrics", f"127.0.0.1:{port}"]).start(1, 2).ready()

    def shows(line):
        return line in requests.get(f"http://127.0.0.1:{port}/metrics", timeout=60).text.split("\n")

    collectors.kill(1, 2)
    wait_until(lambda: shows("lastin_peers_unheard 2"))
    collectors.start(1, 2)
    wait_until(lambda: shows("lastin_peers_unheard 0"))
