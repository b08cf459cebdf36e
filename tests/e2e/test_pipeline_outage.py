"""A pipeline's chains go on in earlier records, of which an outage drops some."""

import signal

from conftest import wait_until
from live_run import FOREVER, wait_for_saved
from standing import Collectors


def test_no_saved_chain_goes_on_in_a_dropped_generation(lastin):
    collectors = Collectors(lastin).start().ready()
    store = collectors.flags
    stage = {"name": "stage", "us": 1000, "after": [{"op": "stage", "lag": 1}], "arrive": "step"}
    workload = {"nodes": 1, "steps": FOREVER, "barriers": {"step": "all"}, "ops": [stage]}
    lastin.start("replay", lastin.workload(workload), *store, "--buffer-records", 8)
    wait_for_saved(lastin, 1, *store)

    def saved_after_a_drop():
        for number in signal.SIGSTOP, signal.SIGCONT:
            collectors.send(number)
            lastin.run("runs", *store, status=None)
        states = [row["state"] for row in lastin.json("list", "step", *store, status=None)]
        return any(pair == ("dropped", "saved") for pair in zip(states, states[1:]))

    wait_until(saved_after_a_drop, 120, "a record after a dropped one")
    rows = lastin.json("list", "step", "--chains", *store)
    saved = {row["generation"]: row for row in rows if row["state"] == "saved"}
    assert {row["continues_in"] for row in saved.values()} <= {None, *saved}
    assert any(row["fold"] for row in saved.values())


def test_drops_behind_a_paused_node_name_it_though_the_barrier_has_stopped_since(lastin):
    """Step 0's walk needs node 2, which is no member, and is back only after the last step."""
    workload = lastin.workload({
        "nodes": 3, "steps": 6_000, "groups": {"members": [0, 1], "source": [2, 2]},
        "barriers": {"step": "members"}, "ops": [
            {"name": "read", "on": "source", "us": 200_000, "every": 1_000_000},
            {"name": "set_up", "on": "members", "us": 1_500_000, "every": 1_000_000,
             "after": [{"op": "read", "node": 2}]},
            {"name": "work", "on": "members", "us": 20, "arrive": "step",
             "after": [{"op": "set_up"}, {"barrier": "step", "lag": 1}]}],
        "simulation": {"faults": [{"kind": "pause", "node": 2, "at_us": 800_000,
                                   "us": 4_000_000}]}})
    lastin.run("replay", "--simulate", workload, "--buffer-records", 4_096)
    reasons = {(row["reason_code"], row["reason"]) for row in lastin.json("list", "step")
               if row["state"] == "dropped"}
    assert reasons == {
        ("unreachable", "too many earlier records were waiting for a node that did not answer")}
