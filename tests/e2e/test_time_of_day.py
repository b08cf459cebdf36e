"""`why --at` finds the step that was under way, or says why it cannot."""

import os
import time

import pytest
from conftest import BUILD


def step_at(lastin, moment, **options):
    return lastin.json("why", "step", "--at", moment, **options)[0]["generation"]


def fill(lastin, *flags):
    filler = lastin.spawn(BUILD / "bin" / "fill_night", "--nodes", 8, "--generations", 3000, *flags)
    assert filler.wait(120) == 0


def test_a_long_set_up_does_not_shift_times_of_day(lastin):
    # The nodes reach start() two seconds after their launch, and step 10 takes a second and a half.
    script = f"sleep 2; {BUILD / 'bin' / 'ocean'} --steps 12 --tile 8 --delay budget 0 10 1500"
    job = lastin.start("run", "-n", 2, "--", "sh", "-c", script)
    assert job.stdout.readline().startswith("volume")
    printed_s = time.time()
    assert job.wait(120) == 0
    [run], [slow] = lastin.json("runs"), lastin.json("why", "step", 10)
    ended_s = (run["started_unix_ns"] + run["set_up_ns"] + slow["triggered_ns"]) / 1e9
    assert run["set_up_ns"] > 2e9 and ended_s < printed_s
    assert step_at(lastin, time.strftime("%H:%M:%SZ", time.gmtime(ended_s - 0.25))) == 10


def test_a_run_that_does_not_say_when_it_started_has_no_times_of_day(lastin):
    fill(lastin)
    assert lastin.json("runs")[0]["set_up_ns"] is None
    assert "+90m" in lastin.refused("why", "step", "--at", time.strftime("%H:%M:%S"))
    assert step_at(lastin, "+0s") == 0


def test_a_moment_among_dropped_steps_is_no_later_step(lastin):
    fill(lastin, "--rough")
    before, after = (lastin.json("why", "step", step)[0] for step in (1799, 1860))
    gap_ns = before["triggered_ns"], after["triggered_ns"] - after["duration_ns"]
    assert "1800 to 1859 of step, which were dropped" in lastin.refused(
        "why", "step", "--at", f"+{sum(gap_ns) / 2e9:.6f}s")
    assert step_at(lastin, f"+{gap_ns[0] / 1e9 - 1e-3:.6f}s") == 1799
    assert step_at(lastin, f"+{gap_ns[1] / 1e9 + 1e-3:.6f}s") == 1860


@pytest.mark.parametrize("form", ["%H:%M:%S", "%Y-%m-%dT%H:%M:%S"])
def test_a_run_keeps_its_zone_when_summer_time_ends(lastin, form):
    change = time.gmtime(time.time() + 3 * 3600)
    day = change.tm_yday - 1
    zone = {**os.environ,
            "TZ": f"WIN-1SUM,{(day + 265) % 365}/2,{day}/{time.strftime('%H:%M:%S', change)}"}
    lastin.run("replay", "--simulate", lastin.workload({
        "nodes": 2, "steps": 100, "barriers": {"step": "all"},
        "ops": [{"name": "advect", "us": 60e6, "after": [{"barrier": "step", "lag": 1}],
                 "arrive": "step"}]}))
    [run] = lastin.json("runs", env=zone)
    assert run["utc_offset_s"] == 2 * 3600
    moment = time.gmtime(run["started_unix_ns"] / 1e9 + 90.5 * 60 + run["utc_offset_s"])
    assert step_at(lastin, time.strftime(form, moment), env=zone) == 90
