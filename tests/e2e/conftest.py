"""Helpers shared by the end-to-end tests, which use the built programs as a user would.

Tests take the `lastin` fixture, and import the plain functions with `from conftest import ...`.
"""

import contextlib
import fcntl
import itertools
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from known_issues import is_known_issue
from left_out import is_left_out

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("LASTIN_BUILD", ROOT / "build")).resolve()
LASTIN = BUILD / "bin" / "lastin"
CORES = len(os.sched_getaffinity(0))


def pytest_addoption(parser):
    parser.addoption("--part", default="1/1", help="I/N runs every Nth test, from the Ith")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    part, parts = map(int, config.getoption("part").split("/"))
    names = sorted(item.nodeid for item in items if not is_left_out(item))
    chosen = set(names[part - 1::parts])
    config.hook.pytest_deselected(items=[item for item in items if item.nodeid not in chosen])
    items[:] = [item for item in items if item.nodeid in chosen]


def fail_if_skipped(report):
    if report.skipped:
        vars(report).pop("wasxfail", None)
        report.outcome = "failed"
        report.longrepr = f"no test may skip; see tests/e2e/left_out.py: {report.longrepr}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if not (call.when == "call" and call.excinfo and is_known_issue(item, call.excinfo.value)):
        fail_if_skipped(report)
    if report.failed:  # To be held against the machine's stalls, which ctest's output lists.
        times = (time.strftime("%T", time.localtime(when)) for when in (call.start, call.stop))
        report.sections.append(("When", " to ".join(times)))


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_if_skipped((yield).get_result())


def wait_until(probe, timeout_s=30, what="the condition"):
    """Polls until `probe()` gives something true, and returns that."""
    deadline = time.monotonic() + timeout_s
    while not (found := probe()):
        assert time.monotonic() < deadline, f"{what} did not hold within {timeout_s} s"
        time.sleep(0.05)
    return found


_claims = []


def _claim(thing):
    """Whether no other test has it. If so, they leave it alone until this process ends."""
    name = socket.socket(socket.AF_UNIX)
    try:
        name.bind(f"\0lastin-test-{thing}")
    except OSError:
        name.close()
        return False
    _claims.append(name)
    return True


def _claim_port(port):
    if not _claim(f"port-{port}"):
        return False
    try:
        for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
            with socket.socket(type=kind) as probe:
                probe.bind(("127.0.0.1", port))
    except OSError:
        _claims.pop().close()
        return False
    return True


def free_ports(count):
    """Loopback ports below those that the kernel hands out, so they stay free during an outage."""
    return list(itertools.islice(filter(_claim_port, range(20_000, 32_768)), count))


def _claim_cores(count):
    """All or none, or two tests could wait for each other's."""
    free = (core for core in sorted(os.sched_getaffinity(0)) if _claim(f"core-{core}"))
    cores = list(itertools.islice(free, count))
    if len(cores) == count:
        return cores
    for _ in cores:
        _claims.pop().close()
    return None


@pytest.fixture(scope="session", autouse=True)
def own_cores():
    """CMakeLists.txt asks this for tests that judge time. Debian's ctest cannot pin by itself."""
    if count := min(int(os.environ.get("LASTIN_OWN_CORES", 0)), CORES):
        os.sched_setaffinity(
            0, wait_until(lambda: _claim_cores(count), 600, "cores that no other test has"))


def preloading(library):
    """An environment with a library of the tests, which comes before the sanitizer's."""
    return {**os.environ, "LD_PRELOAD": str(BUILD / "lib" / f"lib{library}.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


class ProcessGroup:
    """The id of a group that has ended is soon another test's, so it must not be killed by that.
    A pipe's owner is the group itself, and gets a signal of our choice when there is data."""

    def __init__(self, leader):
        self._owned_end, self._other_end = os.pipe()
        fcntl.fcntl(self._owned_end, fcntl.F_SETOWN, -leader.pid)
        fcntl.fcntl(self._owned_end, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(self._owned_end, fcntl.F_SETFL, os.O_ASYNC)

    def kill(self):
        os.write(self._other_end, b"\0")
        os.close(self._other_end)
        os.close(self._owned_end)


class Lastin:
    """Runs commands in a folder of the test's own, where ./lastin-data is the default store."""

    def __init__(self, folder):
        self.folder = folder
        self._groups = {}

    def spawn(self, *command, **options):
        """Starts any program in its own process group, which is killed when the test ends."""
        defaults = dict(
            cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
            stdin=subprocess.DEVNULL, start_new_session=True)
        process = subprocess.Popen([str(word) for word in command], **{**defaults, **options})
        self._groups[process] = ProcessGroup(process)
        return process

    def start(self, *args, **options):
        """Starts `lastin ARGS` and returns its Popen."""
        return self.spawn(LASTIN, *args, **options)

    def run(self, *args, status=0, timeout=120, **options):
        """Runs `lastin ARGS` to its end, and checks its exit status unless that is None."""
        process = self.start(*args, **options)
        out, err = process.communicate(timeout=timeout)
        try:
            os.killpg(process.pid, 0)
        except ProcessLookupError:  # Or a test that polls would run out of descriptors.
            self._groups.pop(process).kill()
        assert status in (None, process.returncode), f"{args} gave {process.returncode}:\n{err}"
        return subprocess.CompletedProcess(args, process.returncode, out, err)

    def json(self, *args, **options):
        """The objects that `lastin ARGS --json` prints."""
        return json_lines(self.run(*args, "--json", **options).stdout)

    def refused(self, *args, status=2, **options):
        """The one line with which `lastin ARGS` fails."""
        lines = self.run(*args, status=status, **options).stderr.splitlines()
        assert len(lines) == 1, lines
        return lines[0]

    def workload(self, description, name="workload.json"):
        path = self.folder / name
        path.write_text(json.dumps(description))
        return path

    def key_file(self, name="key"):
        path = self.folder / name
        path.write_text(os.urandom(16).hex())
        return path

    def close(self):
        """Prints the errors that nobody has read, which pytest shows if the test has failed."""
        groups, self._groups = self._groups, {}
        for process, group in groups.items():
            group.kill()
            with process:
                if process.stderr and not process.stderr.closed:
                    os.set_blocking(process.stderr.fileno(), False)  # An orphan may hold the pipe.
                    with contextlib.suppress(BlockingIOError):
                        if errors := os.read(process.stderr.fileno(), 4096):
                            print(ascii(process.args), "said:", errors.decode(errors="replace"))


@pytest.fixture
def lastin(tmp_path):
    with contextlib.closing(Lastin(tmp_path)) as runner:
        yield runner


@pytest.fixture(params=["auto", "udp"])
def either_transport(request, monkeypatch):
    monkeypatch.setenv("LASTIN_TRANSPORT", request.param)


@pytest.fixture(scope="session", autouse=True)
def own_open_mpi_folder(tmp_path_factory):
    """Open MPI's jobs share a folder, which one removes as it ends while another is starting."""
    os.environ["OMPI_MCA_orte_tmpdir_base"] = str(tmp_path_factory.mktemp("ompi"))
