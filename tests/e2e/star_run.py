"""Builds tests/capi/star.c, and reads the step in which it does something odd."""

import os
import subprocess

import pytest
from conftest import BUILD, ROOT, free_ports

ODD_STEP = 40


@pytest.fixture(scope="session", name="star")
def star_program(tmp_path_factory):
    program = tmp_path_factory.mktemp("programs") / "star"
    sanitizer = os.environ.get("LASTIN_SANITIZER")
    subprocess.run(
        ["cc", "-pthread", *([f"-fsanitize={sanitizer}"] if sanitizer else []),
         f"-I{ROOT}/include", ROOT / "tests/capi/star.c", "-o", program, f"-L{BUILD}/lib",
         f"-Wl,-rpath,{BUILD}/lib", "-llastin"], check=True)
    return program


def odd_step(lastin):
    [record] = lastin.json("why", "step", ODD_STEP)
    assert record["state"] == "saved" and record["duration_ns"] > 300e6
    return record


def cause_of(record):
    return record["cause"] and (record["cause"]["kind"], record["cause"]["node"])


def start_hosts(lastin, count, *args):
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(count))
    flags = ["--key-file", lastin.key_file(), "--hosts", hosts, "--host-index"]
    return [lastin.start("run", *flags, index, *args) for index in range(count)]
