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
