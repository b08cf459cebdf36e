"""Open bugs of the C API and of the launchers."""

import contextlib
import fcntl
import os
import pty
import signal
import subprocess
import sys
import termios
import time

import psutil
import pytest
from conftest import BUILD, LASTIN, ROOT, free_ports, wait_until
from known_issues import known_issue, promised
from live_run import FOREVER, SAMPLE_NODE, family, wait_for_saved

ODD_STEP = 40
each_launcher = pytest.mark.parametrize("launcher", [["run", "-n", 1], ["mpi"]], ids=["run", "mpi"])


@pytest.fixture(scope="session")
def star(tmp_path_factory):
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


def status_within(process, seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.returncode


@known_issue("bracketed-arguments-rewritten")
@each_launcher
def test_the_program_gets_its_arguments_as_they_were_given(lastin, launcher):
    words = ["a,b", "[64,64]", "[]", "[x]", "{}", ""]
    output = lastin.run(*launcher, "--", "printf", r"%s\n", *words).stdout
    with promised():
        assert output.splitlines() == words


@known_issue("late-arrival-names-another-node")
def test_a_root_that_arrives_long_after_its_op_is_the_one_that_was_waited_on(lastin, star):
    assert lastin.run("run", "-n", 3, "--", star, "late-arrival").stdout == ""
    record = odd_step(lastin)
    with promised():
        assert record["waited_on"]["node"] == 0 and 0 in record["last"]


@known_issue("first-message-loses-the-delay")
@pytest.mark.parametrize("delay, cause", [("slow-op", ("op", 2)), ("slow-message", ("message", 1))])
def test_a_delay_is_found_at_the_first_message_between_two_nodes(lastin, star, delay, cause):
    lastin.run("run", "-n", 3, "--", star, delay, "acquainted")
    assert cause_of(odd_step(lastin)) == cause
    lastin.run("run", "-n", 3, "--", star, delay)
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == cause and record["cause"]["excess_ns"] > 200e6


@known_issue("late-send-blames-the-network")
def test_a_node_that_sends_long_after_its_op_is_blamed_and_not_the_link(lastin, star):
    hosts = start_hosts(lastin, 3, "-n", 3, "--", star, "late-send", "acquainted")
    assert [host.wait(60) for host in hosts] == [0] * 3
    record = odd_step(lastin)
    with promised():
        assert cause_of(record) == ("relay", 1)


@known_issue("two-mpich-jobs-swap-ranks")
def test_two_mpich_jobs_of_one_script_do_not_join_each_other(lastin):
    # One rank of each job never comes, so neither job can begin.
    job = ("mpirun.mpich -launcher fork -hosts 127.0.0.1,127.0.0.2 -n 2 "
           f"""sh -c '[ $PMI_RANK != $0 ] || exec "{SAMPLE_NODE}" 5'""")
    done = lastin.run("run", "--node-timeout", 4, "--", "sh", "-c", f"{job} 0 & {job} 1; wait",
                      env={**os.environ, "LASTIN_LISTEN": "127.0.0.1"})
    with promised():
        assert "total" not in done.stdout


@known_issue("wrapper-overwrites-inherited-files")
def test_a_wrapper_script_may_use_the_descriptors_that_shells_keep_for_it(lastin):
    wrapper = "exec " + " ".join(f"{number}>&1" for number in range(3, 10)) + '; "$0" 5'
    done = lastin.run("run", "-n", 2, "--", "sh", "-c", wrapper, SAMPLE_NODE, status=None)
    with promised():
        assert done.returncode == 0, done.stderr


@known_issue("job-scripts-filter-is-killed")
def test_a_filter_of_the_jobs_output_may_finish_after_the_script(lastin):
    lastin.run("mpi", "--", "bash", "-c", "exec > >(sleep 2; sort > log) 2>&1; echo result")
    log = lastin.folder / "log"
    with promised():
        wait_until(lambda: log.exists() and log.read_text() == "result\n", 8, "the output")


@known_issue("terminal-use-stops-the-job")
@each_launcher
def test_the_job_can_ask_at_the_terminal_as_ssh_does(lastin, launcher):
    near, far = pty.openpty()
    with open(near, "wb", buffering=0) as keyboard, open(far) as terminal:
        run = lastin.start(
            *launcher, "--", "sh", "-c", "touch asked; read status < /dev/tty; exit $status",
            stdin=terminal, preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
        wait_until((lastin.folder / "asked").exists)
        keyboard.write(b"7\n")
        with promised():
            assert status_within(run, 5) == 7


@known_issue("hang-up-gives-no-grace", always=False)
def test_a_node_has_its_grace_when_the_terminal_is_closed(lastin):
    (lastin.folder / "node.py").write_text("""
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
open("ready", "w")
signal.sigtimedwait([signal.SIGHUP], 60)
time.sleep(1)
open("checkpoint", "w")
""")
    near, far = pty.openpty()
    with open(near, "wb", buffering=0) as keyboard, open(far) as terminal:
        lastin.spawn("bash", "--norc", "-i", stdin=terminal, stdout=terminal, stderr=terminal,
                     env={**os.environ, "HISTFILE": ""},
                     preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
        keyboard.write(f"'{LASTIN}' run -n 1 -- '{sys.executable}' node.py\n".encode())
        wait_until((lastin.folder / "ready").exists)
    with promised():
        wait_until((lastin.folder / "checkpoint").exists, 6, "the checkpoint")


@known_issue("restarted-launcher-is-refused", always=False)
def test_a_launcher_can_be_started_again_while_another_is_still_missing(lastin):
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    flags = ["-n", 3, "--key-file", lastin.key_file(), "--hosts", hosts, "--host-index"]

    def start(index):
        return lastin.start("run", *flags, index, "--", SAMPLE_NODE, 5)

    first, stopped = start(0), start(1)
    wait_until(lambda: any(one.status == psutil.CONN_ESTABLISHED
                           for one in psutil.Process(stopped.pid).connections("tcp")))
    time.sleep(0.5)
    stopped.kill()
    stopped.wait()
    again = start(1)
    time.sleep(0.5)
    last = start(2)
    with promised():
        assert all(status_within(host, 10) == 0 for host in (again, first, last))


@known_issue("blocked-sigchld-hangs-launcher")
@each_launcher
def test_a_launcher_that_inherits_a_blocked_sigchld_ends_with_its_job(lastin, launcher):
    run = lastin.start(
        *launcher, "--", "touch", "ran",
        preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD]))
    wait_until((lastin.folder / "ran").exists)
    with promised():
        assert status_within(run, 5) == 0


@known_issue("closed-pipe-changes-status")
@each_launcher
def test_the_status_is_the_jobs_when_nobody_reads_standard_error(lastin, launcher):
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "w") as unread:
        done = lastin.run(*launcher, "--", "sh", "-c", "exit 7", stderr=unread, status=None)
    with promised():
        assert done.returncode == 7


@known_issue("suspended-run-blocks-its-store")
def test_a_run_is_saved_while_another_in_its_store_is_suspended(lastin):
    first = lastin.start("run", "-n", 1, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1)
    processes = family(first)
    first.send_signal(signal.SIGSTOP)
    for process in processes:
        process.suspend()
    try:
        done = lastin.run("run", "-n", 2, "--", SAMPLE_NODE, 5)
    finally:
        for process in processes:
            process.resume()
    with promised():
        assert not list(lastin.folder.glob("*.undelivered")), done.stderr


@known_issue("unclosed-hosts-run-stays-open")
def test_a_run_over_hosts_is_over_when_all_its_nodes_have_exited(lastin):
    hosts = start_hosts(lastin, 2, "-n", 2, "--", "true")
    assert [host.wait(60) for host in hosts] == [0, 0]
    time.sleep(1)
    states = [run["state"] for run in lastin.json("runs")]
    with promised():
        assert "open" not in states


@known_issue("cancelled-thread-aborts")
def test_a_thread_that_is_cancelled_in_a_call_does_not_abort_the_program(lastin, star):
    done = lastin.run("run", "-n", 3, "--grace", 0, "--", star, "cancel", status=None)
    with promised():
        assert done.returncode == 0, done.stderr


@known_issue("later-crash-is-not-named")
def test_a_node_that_dies_after_profiling_has_ended_is_named(lastin, star):
    done = lastin.run("run", "-n", 3, "--", star, "give-up", "crash", status=128 + signal.SIGKILL)
    with promised():
        assert "node 2 was killed by signal 9" in done.stderr


@known_issue("profiling-failure-reads-failed")
def test_a_program_that_outlives_its_profiling_reads_incomplete(lastin, star):
    assert "other options" in lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    [run] = lastin.json("runs")
    with promised():
        assert run["state"] == "incomplete"


@known_issue("empty-record-reads-invalid", always=False)
def test_right_calls_are_not_invalid_after_profiling_has_failed_elsewhere(lastin, star):
    output = lastin.run("run", "-n", 3, "--", star, "dispute").stdout
    assert "other options" in output
    with promised():
        assert "invalid" not in output
