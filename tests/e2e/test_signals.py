"""Signals reach the job as they would alone, and harm nothing of lastin's."""

import contextlib
import fcntl
import os
import pty
import signal
import sys
import termios

import psutil
import pytest
from conftest import BUILD, LASTIN, free_ports, wait_until
from live_run import FOREVER, SAMPLE_NODE, family, is_gone, saved, wait_for_saved

SIGNALLED_NODE = BUILD / "bin" / "signalled_node"
each_launcher = pytest.mark.parametrize("launcher", [["run", "-n", 1], ["mpi"]], ids=["run", "mpi"])

# It notes each signal, and exits with 0 so many seconds after the first.
SAVER = [sys.executable, "-c", """
import os, signal, sys, time
heard = []
for number in signal.SIGINT, signal.SIGTERM, signal.SIGQUIT, signal.SIGXCPU:
    signal.signal(number, lambda *_: heard.append(os.write(1, b"heard\\n")))
print(os.getpid(), flush=True)
while not heard:
    time.sleep(0.01)
time.sleep(float(sys.argv[1]))
print("saved", flush=True)
"""]
SCRIPT = ["sh", "-c", '"$@"; exit', "sh"]


def start_saver(lastin, *args, **options):
    launcher = lastin.start(*args, **options)
    return launcher, psutil.Process(int(launcher.stdout.readline()))


@pytest.mark.parametrize("number, seconds", [(signal.SIGTERM, 10.5), (signal.SIGXCPU, 0)])
def test_the_users_launcher_takes_its_time_and_gives_the_status(lastin, number, seconds):
    launcher, _ = start_saver(lastin, "mpi", "--", *SAVER, seconds)
    launcher.send_signal(number)
    assert launcher.stdout.read() == "heard\nsaved\n" and launcher.wait(60) == 0


@pytest.mark.parametrize("args", [
    ["run", "-n", 1, "--", *SCRIPT], ["mpi", "--", *SCRIPT],
    ["run", "-n", 1, "--", *SCRIPT, "timeout", 600]], ids=["run", "mpi", "timeout"])
def test_grace_covers_a_program_under_a_script(lastin, args):
    launcher, program = start_saver(lastin, *args, *SAVER, 0.5)
    launcher.terminate()
    assert launcher.wait(60) == 128 + signal.SIGTERM and is_gone(program)
    assert launcher.stdout.read().endswith("saved\n")


def test_a_signal_that_comes_twice_at_once_is_one_request(lastin):
    launcher, _ = start_saver(lastin, "run", "-n", 1, "--", *SAVER, 1)
    launcher.terminate()
    wait_until(lambda: "ShdPnd:\t0000000000000000" in open(f"/proc/{launcher.pid}/status").read())
    launcher.terminate()
    assert launcher.stdout.read() == "heard\nsaved\n" and launcher.wait(60) == 0


def test_a_run_whose_nodes_exit_well_at_a_signal_tells_of_the_signal(lastin):
    script = 'trap "exit 0" TERM; "$@" & wait'
    launcher = lastin.start("run", "-n", 1, "--", "sh", "-c", script, "sh", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1)
    launcher.terminate()
    assert launcher.wait(60) == 0 and "stopped by signal 15" in launcher.stderr.read()
    [run] = lastin.json("runs")
    assert run["state"] == "incomplete" and "stopped by signal 15" in run["note"]


def test_a_later_signal_kills_the_nodes(lastin):
    launcher, _ = start_saver(lastin, "run", "-n", 1, "--grace", 600, "--", *SAVER, 600)
    launcher.terminate()
    assert launcher.stdout.readline() == "heard\n"
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait(60) == 128 + signal.SIGTERM


@pytest.mark.parametrize("args", [["run", "-n", 1], ["mpi"]], ids=["run", "mpi"])
def test_a_killed_launcher_takes_other_process_groups_with_it(lastin, args):
    launcher, program = start_saver(lastin, *args, "--", *SCRIPT, "timeout", 60, *SAVER, 60)
    launcher.kill()
    wait_until(lambda: is_gone(program), what="the program's end")


@contextlib.contextmanager
def at_terminal():
    near, far = pty.openpty()
    with open(near, "wb", buffering=0) as keyboard, open(far) as terminal:
        yield keyboard, dict(stdin=terminal,
                             preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))


@pytest.mark.parametrize("args, source", [
    (["run", "-n", 1], "< /dev/tty"), (["mpi"], "< /dev/tty"), (["mpi"], "")])
def test_the_job_can_ask_at_the_terminal(lastin, args, source):
    with at_terminal() as (keyboard, options):
        run = lastin.start(*args, "--", "sh", "-c", f"read given {source}; exit $given", **options)
        keyboard.write(b"7\n")
        assert run.wait(30) == 7


@each_launcher
@pytest.mark.parametrize("typed", [True, False], ids=["typed", "sent"])
def test_at_a_terminal_the_job_gets_a_signal_once(lastin, launcher, typed):
    with at_terminal() as (keyboard, options):
        run, _ = start_saver(lastin, *launcher, "--", *SCRIPT, *SAVER, 0.5, **options)
        keyboard.write(b"\x03") if typed else run.terminate()
        assert run.stdout.read() == "heard\nsaved\n"
        run.wait(30)


@each_launcher
@pytest.mark.parametrize("target", ["group", "namesakes"])
def test_at_a_terminal_a_signal_for_many_reaches_the_job_once(lastin, launcher, target):
    with at_terminal() as (_, options):
        run, program = start_saver(lastin, *launcher, "--", *SAVER, 0.5, **options)
        if target == "group":
            # Or the two could come at once, and count as one.
            run.send_signal(signal.SIGSTOP)
            os.killpg(run.pid, signal.SIGTERM)
            assert run.stdout.readline() == "heard\n"
            run.send_signal(signal.SIGCONT)
        else:
            for one in [*psutil.Process(run.pid).children(), run]:
                if one != program:
                    one.terminate()
            assert run.stdout.readline() == "heard\n"
        assert run.stdout.read() == "saved\n" and run.wait(30) == 0


@each_launcher
def test_a_signal_for_every_process_reaches_the_job_once(lastin, launcher):
    """As from scancel."""
    run, _ = start_saver(lastin, *launcher, "--", *SAVER, 1)
    for one in psutil.Process(run.pid).children(recursive=True):
        one.terminate()
    assert run.stdout.readline() == "heard\n"
    run.terminate()
    assert run.stdout.read() == "saved\n" and run.wait(30) == 0


@pytest.mark.parametrize("second, count", [(os.kill, 2), (os.killpg, 1)], ids=["script", "timeout"])
def test_the_users_launcher_gets_two_requests_but_no_echo(lastin, second, count):
    run, _ = start_saver(lastin, "mpi", "--", *SAVER, 1.5)
    run.send_signal(signal.SIGINT)
    assert run.stdout.readline() == "heard\n"
    second(run.pid, signal.SIGINT)
    assert run.stdout.read() == "heard\n" * (count - 1) + "saved\n"


def test_a_warning_does_not_end_a_launcher_that_waits_for_another_host(lastin):
    ports, key = free_ports(2), lastin.key_file()
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)

    def start(index):
        return lastin.start("run", "-n", 2, "--hosts", hosts, "--host-index", index, "--key-file",
                            key, "--", SAMPLE_NODE, 5)

    first = start(0)
    wait_until(lambda: ports[0] in [one.laddr.port for one in psutil.net_connections("tcp4")
                                    if one.status == psutil.CONN_LISTEN])
    first.send_signal(signal.SIGUSR1)
    second = start(1)
    assert first.wait(60) == 0 and second.wait(60) == 0


@pytest.mark.parametrize("args, terminal", [
    (["run", "-n", 1], False), (["run", "-n", 1], True), (["mpi"], True)])
def test_a_killed_launcher_takes_programs_without_its_environment_too(lastin, args, terminal):
    with at_terminal() as (_, options):
        launcher, program = start_saver(lastin, *args, "--", *SCRIPT, "env", "-i", "timeout", 60,
                                        *SAVER, 60, **options if terminal else {})
        launcher.kill()
        wait_until(lambda: is_gone(program), what="the program's end")


@each_launcher
def test_under_timeout_at_a_terminal_the_job_is_outside_the_signalled_group(lastin, launcher):
    with at_terminal() as (_, options):
        run = lastin.spawn("timeout", 60, LASTIN, *launcher, "--", *SAVER, 0, **options)
        assert os.getpgid(int(run.stdout.readline())) != run.pid
        run.terminate()
        assert run.stdout.read() == "heard\nsaved\n"


@each_launcher
def test_a_launcher_that_inherits_a_blocked_sigchld_ends_with_its_job(lastin, launcher):
    done = lastin.run(
        *launcher, "--", "grep", "-E", "Sig(Blk|Ign)", "/proc/self/status", timeout=30,
        preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGCHLD]))
    blocked, ignored = (int(word, 16) for word in done.stdout.split()[1::2])
    assert blocked == 1 << signal.SIGCHLD - 1 and not ignored & 1 << signal.SIGPIPE - 1


@pytest.mark.parametrize("api", ["capi", "runtime"])
def test_lastins_threads_leave_a_blocked_signal_to_the_program(lastin, api):
    lastin.run("run", "-n", 2, "--", SIGNALLED_NODE, api)


def test_the_collectors_outlive_signals_for_the_job(lastin):
    launcher = lastin.start("run", "-n", 1, "--", SAMPLE_NODE, FOREVER)
    wait_for_saved(lastin, 1)
    collectors = [one for one in family(launcher) if "collector" in one.cmdline()]
    assert len(collectors) == 3
    for name in "USR1", "USR2", "HUP", "INT", "TERM", "XCPU":
        for collector in collectors:
            collector.send_signal(signal.Signals["SIG" + name])
    wait_for_saved(lastin, saved(lastin) + 300)
    assert not any(map(is_gone, collectors))


def test_a_pause_after_the_last_step_costs_only_time(lastin):
    # With these down, the root waits two seconds between the last census and its word to stop.
    down = ",".join(f"127.0.0.1:{port}" for port in free_ports(3))
    launcher = lastin.start("run", "-n", 3, "--fan-in", 1, "--collectors", down, "--key-file",
                            lastin.key_file(), "--", SIGNALLED_NODE, "finish")
    nodes = dict(map(int, launcher.stdout.readline().split()) for _ in range(3))
    paused, below = psutil.Process(nodes[1]), psutil.Process(nodes[2])
    wait_until(lambda: list(lastin.folder.glob("*.undelivered")), what="the root's wait")
    paused.suspend()
    with contextlib.suppress(AssertionError):  # A pause that began too early holds the run.
        wait_until(lambda: is_gone(below), 10)
    with contextlib.suppress(psutil.NoSuchProcess):
        paused.resume()
    assert launcher.wait(60) == 0, launcher.stderr.read()


def test_the_status_is_that_of_the_node_that_is_named(lastin):
    done = lastin.run("run", "-n", 3, "--", SIGNALLED_NODE, "give-up", status=7)
    assert "lastin: node 2 failed" in done.stderr


@each_launcher
def test_the_status_is_the_jobs_when_nobody_reads_standard_error(lastin, launcher):
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "w") as unread:
        lastin.run(*launcher, "--", "sh", "-c", "exit 7", stderr=unread, status=7)


def test_a_node_that_is_killed_after_it_has_heard_of_a_failure_is_named(lastin):
    script = '"$@"; status=$?; [ $LASTIN_NODE = 0 ] && kill -9 $$; exit $status'
    done = lastin.run("run", "-n", 2, "--", "sh", "-c", script, "sh", SAMPLE_NODE, 9, "throw", 1, 3,
                      status=7)
    assert "node 0 was killed by signal 9" in done.stderr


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
    wait_until((lastin.folder / "checkpoint").exists, 30, "the checkpoint")


@each_launcher
def test_a_batch_scripts_stopped_process_outlives_the_run(lastin, launcher):
    script = 'sleep 600 & kill -STOP $!; "$@"; kill $!; kill -CONT $!; wait $!'
    job = lastin.spawn("sh", "-c", script, "sh", LASTIN, *launcher, "--", "true")
    assert job.wait(60) == 128 + signal.SIGTERM
    wait_until(lambda: str(lastin.folder) not in {
        one.info["cwd"] for one in psutil.process_iter(["cwd"])}, what="the end of all processes")
