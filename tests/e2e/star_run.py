"""Builds star.c and tree.c of tests/capi, and reads the step in which they do something odd."""

import os
import subprocess

import pytest
from conftest import BUILD, ROOT, free_ports

ODD_STEP = 40


def build(folder, name):
    program = folder / name
    sanitizer = os.environ.get("LASTIN_SANITIZER")
    subprocess.run(
        ["cc", "-pthread", *([f"-fsanitize={sanitizer}"] if sanitizer else []),
         f"-I{ROOT}/include", ROOT / f"tests/capi/{name}.c", "-o", program, f"-L{BUILD}/lib",
         f"-Wl,-rpath,{BUILD}/lib", "-llastin"], check=True)
    return program


@pytest.fixture(scope="session", name="star")
def star_program(tmp_path_factory):
    return build(tmp_path_factory.mktemp("programs"), "star")


@pytest.fixture(scope="session", name="tree")
def tree_program(tmp_path_factory):
    return build(tmp_path_factory.mktemp("programs"), "tree")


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
