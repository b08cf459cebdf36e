"""Where the answers in tests/fixtures were wrong, and what they are to be. All else must stay."""

import pytest

# It was charged with a wait in a call beside it. Its chains show under 50 us more than usual.
HEALTHY_OP = "main:120-119 (solve to physics > global_max)"
# By fixture and run: the step, and that wait if it is now listed.
STEPS_WITH_HEALTHY_OP = {
    ("jobs-0.3.0", "solver"): (32, []),
    ("jobs-0.3.0", "marked"): (1091, [{"kind": "unknown", "node": 0, "excess_ns": 99_727}])}
# Their profiles had time from outside the marked steps. The second figure is the steps' sum.
ELAPSED_NS = {("jobs-0.3.0", "marked"): (1_006_271_648, 1_006_174_656),
              ("store-0.3.0", "job-model"): (1_031_022_816, 1_030_923_168)}
# The rows that had it, by their `path_ns`.
OUTSIDE_NS = {28_711_834: 98_062, 2_100_242: 1_586, 715_099_777: 99_642,
              27_022_400: 94_938, 2_144_198: 2_054}


def without_healthy_op(step, number, waits):
    if step["generation"] != number:
        return step
    kept = sorted([*waits, *(one for one in step["causes"] if one["op"] != HEALTHY_OP)],
                  key=lambda one: -one["excess_ns"])
    freed_ns = sum(one["excess_ns"] for one in step["causes"] if one["op"] == HEALTHY_OP)
    return {**step, "causes": kept, "unexplained_ns": step["unexplained_ns"] + freed_ns}


def within_steps(row, old_ns, new_ns):
    row = {**row, "path_ns": row["path_ns"] - OUTSIDE_NS.get(row["path_ns"], 0)}
    if row.get("elapsed_ns") != old_ns or "share" not in row:
        return row
    return {**row, "elapsed_ns": new_ns, "share": pytest.approx(row["path_ns"] / new_ns)}


def corrected(fixture, command, rows):
    run = command[command.index("--run") + 1] if "--run" in command else None
    key = fixture.name.partition(".tar")[0], run
    if command[:2] == ["list", "step"] and key in STEPS_WITH_HEALTHY_OP:
        return [without_healthy_op(row, *STEPS_WITH_HEALTHY_OP[key]) for row in rows]
    if command[0] == "profile" and "--summary" not in command and key in ELAPSED_NS:
        return [within_steps(row, *ELAPSED_NS[key]) for row in rows]
    return rows
