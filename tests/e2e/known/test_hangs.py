"""Open bugs in what `status`, `runs` and `watch` say of a job that hangs or slows down."""

import contextlib
import signal
import time

import psutil
from conftest import LASTIN, json_lines, wait_until
from known_issues import CONTROL, known_issue, promised
from live_run import family, kill_all, wait_for_saved
from model_jobs import (MODELS, Cluster, hang, model, own_cache, processes_on, ring,  # noqa: F401
                        throttle)
from whole_job import suspended

PYTHON = ["/usr/bin/python3", "-B"]


def lasting_hang(machine):
    return wait_until(lambda: (one := hang(machine)) and one["duration_ns"] > 4e9 and one, 60,
                      "a hang in status")


def within(seconds, probe):
    """What the probe gives as soon as that is true, or None."""
    with contextlib.suppress(AssertionError):
        return wait_until(probe, seconds)


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def slowdowns(lastin, model, *spells):
    job = ring(lastin, 3, model("spells"), *spells)
    job.has_run()
    events = lastin.json("watch", timeout=300)
    job.finish()
    return [event for event in events if event["kind"] == "slowdown"]


@known_issue("blocked-python-rank-has-no-line")
def test_a_python_rank_that_hangs_in_a_blocking_call_has_its_function(lastin):
    ring(lastin, 3, *PYTHON, MODELS / "blocked_python_rank_has_no_line.py",
         "spin" if CONTROL else "sleep")
    [text] = [group["text"] for group in lasting_hang(lastin)["groups"] if group["ranks"] == "1"]
    with promised():
        assert "read_forcing" in text


@known_issue("unlike-collectives-read-as-one")
def test_ranks_in_unlike_collectives_wait_for_each_other(lastin, model):
    ring(lastin, 3, model("unlike_collectives_read_as_one"))
    told = lasting_hang(lastin)
    with promised():
        assert told["cycle"] or told["held_up_by"]


@known_issue("healthy-polling-job-reads-deadlocked")
def test_ranks_that_compute_between_polls_do_not_hang(lastin, model):
    job = ring(lastin, 2, model("healthy_polling_job_reads_deadlocked"), 1 - CONTROL)
    job.says("step 5")  # By now the usual work is known.
    told = within(9, lambda: hang(lastin))
    with promised():
        assert not told


@known_issue("why-omits-hang-of-silent-run")
def test_why_tells_the_hang_of_a_job_that_was_killed_as_a_whole(lastin, model):
    job = ring(lastin, 3, model("hanging_ring"), 700) if CONTROL else (
        hosts := Cluster(lastin, 3)).start(model("hanging_ring"), 700)
    lasting_hang(lastin)
    if CONTROL:
        job.terminate()
    else:
        doomed = [psutil.Process(job.process.pid), *family(job.process),
                  *(one for host in hosts for one in processes_on(host))]
        signal_all(doomed, signal.SIGSTOP)
        kill_all(doomed)
    wait_until(lambda: lastin.json("runs")[0]["state"] != "open", 60, "the run's silence")
    # Like a login node, this cannot see the job's processes.
    reader = lastin.spawn("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc",
                          LASTIN, "why", "step", 700, "--json")
    [step] = json_lines(reader.communicate(timeout=60)[0])
    with promised():
        assert "rank 1" in step["reason"]


@known_issue("watch-mute-when-first-host-freezes")
def test_watch_speaks_when_the_first_host_freezes(lastin, model):
    hosts = Cluster(lastin, 3)
    job = hosts.start(model("hanging_ring", "-DMARK"))
    wait_for_saved(hosts.hub, 50)
    events = job.watch("--stalled", 3)
    time.sleep(2)
    with suspended(processes_on(hosts[1 if CONTROL else 0])):
        told = within(30, lambda: [one for one in events() if one["kind"] in ("hang", "silence")])
    with promised():
        assert told


@known_issue("watch-names-host-dash")
def test_watch_names_the_hosts_of_a_link_that_slows_a_job_down(lastin, model):
    hosts = Cluster(lastin, 3 if CONTROL else 2)  # A third tells which end is slow.
    job = hosts.start(model("hub"), 100_000, 300_000)
    events = job.watch()
    job.says("step 2300")
    throttle(hosts[1])
    told = within(60, lambda: [one["text"] for one in events() if one["kind"] == "slowdown"])
    with promised():
        assert told and "host -" not in told[-1]


@known_issue("watch-blames-the-always-slow-rank")
def test_watch_names_no_rank_for_a_slowdown_of_all(lastin, model):
    others = 35 if CONTROL else 20  # Rank 2 works for 35 ms. From step 401 all need 15 more.
    told = slowdowns(lastin, model, f"400:{others},{others},35",
                     f"400:{others + 15},{others + 15},50")
    with promised():
        assert told and (told[0]["cause"] or {}).get("node") is None


@known_issue("one-long-step-mutes-watch")
def test_one_long_step_does_not_hide_a_later_slowdown(lastin, model):
    told = slowdowns(lastin, model, "700:20,20,20", "150:20,28,20",
                     f"1:20,{28 if CONTROL else 8000},20", "400:20,28,20", "300:20,28,60")
    with promised():
        assert any(event["last"] > 1251 for event in told)


@known_issue("watch-misses-second-slowdown")
def test_watch_tells_a_second_slowdown_after_a_partial_recovery(lastin, model):
    calm = 20 if CONTROL else 24
    told = slowdowns(lastin, model, "1000:20,20,20", "350:20,42,20", f"630:{calm},{calm},{calm}",
                     "400:20,20,48")
    with promised():
        assert any(event["last"] > 1980 for event in told)


@known_issue("watch-tells-slowdown-twice")
def test_a_slowdown_is_told_once_though_the_loop_is_renamed_at_the_end(lastin, model):
    job = ring(lastin, 2, model("watch_tells_slowdown_twice", *([] if CONTROL else ["-DCAN_MARK"])))
    job.has_run()
    time.sleep(5)
    watchers = []
    for _ in range(20):  # It depends on the moment at which one begins to watch.
        watchers.append(lastin.start("watch", "--json"))
        time.sleep(0.5)
    job.finish()
    told = [[event["first"] for event in json_lines(watcher.communicate(timeout=60)[0])
             if event["kind"] == "slowdown"] for watcher in watchers]
    with promised():
        assert all(len(firsts) == len(set(firsts)) for firsts in told), told


@known_issue("hung-openmp-thread-is-not-shown")
def test_an_openmp_thread_that_hangs_has_its_function(lastin, model):
    ring(lastin, 3, model("stuck_worker", "-fopenmp"))
    told = lasting_hang(lastin)
    with promised():
        assert "read_tile" in told["groups"][0]["text"]
