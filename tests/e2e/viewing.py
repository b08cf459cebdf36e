"""What the tests of the viewer and of its API share: a recorded run, and a server on it."""

import json
import select

# Names that a careless page, path, terminal or spreadsheet would act on.
MARKUP = "<script>window.hacked=1</script><img src=x onerror=window.hacked=1>"
ODD_OPS = [MARKUP, "=1+1", "\x1b[31mred", "移流 مرحبا"]
ODD_BARRIER = "a/b ?#%2F+<i>"

# Far above any stall of a loaded machine, so that this is surely the slowest step.
DELAY = {"op": "advect", "node": 2, "step": 60, "us": 1_500_000}
LATER_DELAY = {"op": "advect", "node": 0, "step": 80, "us": 400_000}


def ring(steps=100, advect_us=4000, delays=(DELAY, LATER_DELAY)):
    """Four nodes that compute and then wait for a neighbour, so a delay shows one message away."""
    return {
        "nodes": 4, "steps": steps, "barriers": {"step": "all"}, "delays": list(delays),
        "ops": [
            {"name": "advect", "us": advect_us, "after": [{"barrier": "step", "lag": 1}]},
            {"name": "pack", "us": 100, "after": [{"op": "advect", "offset": 1}]},
            {"name": "halo", "us": 500, "after": [{"op": "pack", "offset": 1}], "arrive": "step"},
        ],
    }


def in_a_row(names, barrier, delayed, steps=40):
    """Two nodes that run the named ops one after another. One is delayed in the last step."""
    waits = [{"barrier": barrier, "lag": 1}] + [{"op": name} for name in names]
    ops = [{"name": name, "us": 10, "after": [wait]} for name, wait in zip(names, waits)]
    ops[-1]["arrive"] = barrier
    return {"nodes": 2, "steps": steps, "barriers": {barrier: "all"}, "ops": ops,
            "delays": [{"op": delayed, "node": 1, "step": steps - 1, "us": 1_500_000}]}


def record(lastin, run, workload, *flags):
    lastin.run("replay", lastin.workload(workload), "--run", run, *flags)


def start_server(lastin, *flags, listen="127.0.0.1:0", **options):
    """Starts `lastin serve`, and returns its process and the object that it prints."""
    process = lastin.start("serve", "--listen", listen, "--json", *flags, **options)
    assert select.select([process.stdout], [], [], 60)[0], "the server printed nothing"
    line = process.stdout.readline()
    assert line, process.stderr.read()
    return process, json.loads(line)


def serve(lastin, *flags, **options):
    """The same, with only the link."""
    process, printed = start_server(lastin, *flags, **options)
    return process, printed["url"]
