"""The reading commands, on stores of made-up records."""

import contextlib
import csv
import io
import json
import subprocess

import pytest
from conftest import BUILD, Lastin, json_lines, wait_until

FILL_NIGHT = BUILD / "bin" / "fill_night"
DROPPED = range(1800, 1860)


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    with contextlib.closing(Lastin(tmp_path_factory.mktemp("reading"))) as runner:
        for flags in (["--run", "=odd\x1b", "--odd-names"], ["--run", "night", "--rough"]):
            subprocess.run([FILL_NIGHT, "--nodes", "64", "--generations", "3000", *flags],
                           cwd=runner.folder, check=True)
        yield runner


def test_runs_and_barriers_count_what_is_there(night):
    odd, rough = night.json("runs")
    assert (odd["run"], odd["state"], odd["saved"]) == ("=odd\x1b", "ended", 3000)
    assert (rough["state"], rough["saved"], rough["dropped"], rough["pending"]) == (
        "failed", 2940, 60, 0)
    assert night.json("runs", "--run", "night") == [rough]
    [barrier] = night.json("barriers")
    assert (barrier["barrier"], barrier["last"], barrier["copies"], barrier["hosts"]) == (
        "step", 2999, 3, 1)
    assert "killed by signal 9" in night.run("barriers").stdout


def test_list_skips_nothing_and_goes_on_as_pending(night):
    rows = night.json("list", "step", "--from", 5, "--to", 3009)
    assert [row["generation"] for row in rows] == list(range(5, 3010))
    for row in rows:
        generation = row["generation"]
        state = "dropped" if generation in DROPPED else "saved" if generation < 3000 else "pending"
        assert row["state"] == state
        assert ("reason" in row) == (state != "saved") == ("last" not in row)
        assert "chain" not in row
    assert len(night.run("list", "step").stdout.splitlines()) == 1 + 3000


def test_why_prints_the_same_bytes_as_list_with_chains(night):
    lines = night.run("list", "step", "--chains", "--json").stdout.splitlines(keepends=True)
    for generation in (0, 101, 1799, 1800, 2999):
        assert night.run("why", "step", generation, "--json").stdout == lines[generation]
    verdicts = set()
    for row in json_lines("".join(lines[:1000])):
        waited_on, ready = row["waited_on"]["node"], row["ready_last"]
        assert row["last"] == sorted({waited_on, *ready})
        assert row["verdict"] == (
            "transit" if waited_on not in ready else "clear" if len(ready) == 1 else "tie")
        verdicts.add(row["verdict"])
    assert len(verdicts) == 3


def test_a_long_chain_is_short_unless_all_is_asked_for(night):
    assert len(night.run("why", "step", 100).stdout.splitlines()) < 30
    assert len(night.run("why", "step", 100, "--all").stdout.splitlines()) > 2000


def test_a_row_of_top_leads_to_its_steps(night):
    worst = night.json("top", "--by", "node", "--limit", 2)[1]
    steps = night.json("top", "step", "--node", worst["node"], "--limit", 10000)
    assert len(steps) == worst["steps"]
    assert sum(step["cause"]["excess_ns"] for step in steps) == worst["lost_ns"]
    assert steps[0]["generation"] == worst["worst"]["generation"]


def test_a_number_with_leading_zeros_is_decimal(night):
    rows = night.json("top", "--node", "010", "--limit", "010")
    assert rows and rows == night.json("top", "--node", 10, "--limit", 10)
    assert len(night.json("top", "--limit", "010")) == 10


def test_csv_agrees_with_json(night):
    table = list(csv.DictReader(io.StringIO(night.run("export", "step", "--format", "csv").stdout)))
    for cells, row in zip(table, night.json("list", "step"), strict=True):
        assert None not in cells and None not in cells.values()
        assert (int(cells["generation"]), cells["state"]) == (row["generation"], row["state"])
        assert [int(node) for node in cells["last"].split()] == row.get("last", [])
        assert cells["cause_excess_ns"] == str((row.get("cause") or {}).get("excess_ns", ""))
        assert (cells["unexamined"] == "true") == row.get("unexamined", False)


def test_a_trace_has_no_overlaps_and_its_arrows_end_in_slices(night):
    trace = night.run("export", "step", "--format", "perfetto", "--from", 90, "--to", 1900)
    events = json.loads(trace.stdout)["traceEvents"]
    threads = {}
    for event in events:
        if event["ph"] == "X":
            start = round(event["ts"] * 1000)
            slices = threads.setdefault(event["tid"], [])
            assert start >= (slices[-1][1] if slices else 0)
            slices.append((start, start + round(event["dur"] * 1000)))
        elif event["ph"] in "sf":
            assert any(start <= round(event["ts"] * 1000) < end
                       for start, end in threads[event["tid"]][-2:])
    starts, ends = ([e["id"] for e in events if e["ph"] == phase] for phase in "sf")
    assert starts == ends and len(starts) > 5000
    steps = [event["tid"] for event in events if event.get("cat") == "generation"]
    assert steps == steps[:1] * (1811 - len(DROPPED))


@pytest.mark.parametrize("command", [
    "runs", "why step 50 --all", "why step 50 --json", "list step --chains", "top --limit 200",
    "top --by op", "top --by op --json", "top --by host", "export step --format csv",
    "export step --format perfetto --to 50"])
def test_odd_names_stay_text(night, command):
    out = night.run(*command.split(), "--run", "=odd\x1b").stdout  # Decoded as strict UTF-8.
    assert "\\u001b" in out or "海洋" in out
    assert not any(character < " " for character in out.replace("\n", ""))
    if "csv" in command:
        assert not any(cell[:1] == "=" for row in csv.reader(io.StringIO(out)) for cell in row)


def test_compare_lists_ops_and_nodes(night):
    [result] = night.json("compare", "=odd\x1b", "night", "--limit", 3)
    assert (result["before"]["saved"], result["after"]["saved"]) == (3000, 2940)
    assert len(result["ops"]) == len(result["nodes"]) == 3
    assert "\x1b" not in night.run("compare", "=odd\x1b", "night", "step").stdout


@pytest.mark.parametrize("command, names", [
    ("why stpe 1", "step"), ("why step 1 --run nihgt", "night"), ("why step 1.5", "whole number"),
    ("list step --from=-1", "whole number"), ("list step --from 9 --to 8", "backwards"),
    ("list step --to 99999999999", "leave its end out"), ("top --by nodes", "choose step"),
    ("top --limit 10001", "10000"), ("top --by op --node 1", "rank by step"),
    ("top --node 64", "64 nodes"), ("top --host cn1", "--by host"),
    ("export step --format xml", "csv"), ("runs --store nowhere", "nowhere")])
def test_bad_input_gets_one_line(night, command, names):
    assert names in night.refused(*command.split())


def test_follow_gives_every_generation_once_and_ends_with_the_run(lastin):
    writer = lastin.spawn(FILL_NIGHT, "--generations", 600, "--rate", 200, "--rough")
    wait_until(lambda: lastin.run("runs", status=None).returncode == 0)
    followed = lastin.run("list", "step", "--follow", "--json").stdout
    assert writer.wait(timeout=60) == 0
    assert [row["generation"] for row in json_lines(followed)] == list(range(600))
    assert followed == lastin.run("list", "step", "--json").stdout
