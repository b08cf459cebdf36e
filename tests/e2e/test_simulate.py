"""`lastin replay --simulate`, from a workload file to the answers in a real store."""

import signal

from conftest import json_lines, wait_until


def model(nodes=200, steps=300, **more):
    return {
        "nodes": nodes, "steps": steps, "barriers": {"step": "all"}, "seed": 3,
        "clocks": {"offset_us": 50, "drift_ppm": 20},
        "ops": [
            {"name": "advect", "us": 8000, "jitter_us": 100,
             "after": [{"barrier": "step", "lag": 1}]},
            {"name": "halo", "us": 500, "arrive": "step", "after": [{"op": "advect", "offset": 1}]},
        ],
        **more,
    }


def test_answers_match_the_truth_on_any_number_of_threads(lastin):
    file = lastin.workload(model(
        delays=[{"op": "advect", "node": 150, "step": 250, "us": 6000}],
        simulation={"links": {"uneven_us": 5, "duplicate_percent": 1}}))
    listings = []
    for threads in (1, 3):
        [outcome] = lastin.json("replay", file, "--simulate", "--threads", threads,
                                "--run", f"on{threads}", "--truth", "truth")
        assert (outcome["saved"], outcome["dropped"], outcome["undelivered"]) == (300, 0, 0)
        assert 8.5e6 < outcome["mean_step_ns"] < 8.8e6
        records = lastin.json("list", "step", "--chains")
        listings.append([{**record, "run": ""} for record in records])
    assert listings[0] == listings[1]
    truths = json_lines((lastin.folder / "truth").read_text())
    for record, truth in zip(listings[0], truths, strict=True):
        assert truth["ready"][0][0] in record["ready_last"]
    cause = listings[0][250]["cause"]
    assert (cause["op"], cause["node"]) == ("advect", 150)


def test_a_small_buffer_drops_nothing(lastin):
    file = lastin.workload(model(nodes=2, steps=2000))
    [outcome] = lastin.json("replay", file, "--simulate", "--link-us", 0, "--buffer-records", 200)
    assert outcome["saved"] == 2000


def test_profile_off_makes_no_store(lastin):
    [outcome] = lastin.json("replay", lastin.workload(model(nodes=4)), "--simulate",
                            "--profile", "off")
    assert (outcome["steps"], outcome["saved"]) == (300, 0)
    assert not (lastin.folder / "lastin-data").exists()


def test_a_killed_node_is_named_and_the_records_stay(lastin):
    fault = {"kind": "kill", "node": 7, "at_us": 1_000_000}
    file = lastin.workload(model(nodes=16, simulation={"faults": [fault]}))
    assert "node 7" in lastin.refused("replay", file, "--simulate", status=1)
    assert lastin.json("why", "step", 100)[0]["state"] == "saved"
    [later] = lastin.json("why", "step", 200)
    assert later["state"] == "pending" and "node 7" in later["reason"]
    assert (later["reason_code"], later["reason_nodes"]) == ("run_failed", "7")


def test_bad_conditions_are_refused_before_anything_is_recorded(lastin):
    file = lastin.workload(model(simulation={"links": {"loss": 1}}))
    assert "simulation.links" in lastin.refused("replay", file, "--simulate")
    assert not (lastin.folder / "lastin-data").exists()


def test_ctrl_c_leaves_a_readable_store(lastin):
    process = lastin.start("replay", lastin.workload(model(steps=10**9)), "--simulate")
    wait_until(lambda: '"saved"' in lastin.run("why", "step", 0, "--json", status=None).stdout)
    process.send_signal(signal.SIGINT)
    assert process.wait(timeout=30) == 130
    assert lastin.json("why", "step", 0)[0]["state"] == "saved"
