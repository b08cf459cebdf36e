# The replay driver

## Who creates an op's next run

Memory must not grow with the steps, so runs are created as the run goes. What a body spawns takes effect when it
returns, which makes the creator a predecessor. If each op simply created its own next run, and with it any
run on this node that this one waits for, a long op would hold up a short one that the file lets run ahead.

So a run is created by the last of the bodies that it needs: its own previous run's, and those that create the runs
it waits for. All of these precede it anyway. An op then has at most two unfinished runs, and keeps two events.
`test_an_op_waits_for_nothing_else` holds the driver to this.

## A standstill

The runtime held back any sender whose peer had 8 MiB of unclaimed mail, until a quarter of that had been claimed.
With two nodes, an op with no waits, and a second op paced by a barrier, the first filled the account and the
second was held. The receiver could claim more only once the second went on. Every node was idle, so the run
ended as if complete.

Now a held sender is also released when its own message is claimed, and the driver asks for lagged messages
before it needs them. The driver also checks at the end that every run began, so that a standstill is an error.

## The JSON library

A file with a million delays, 10,000 ops and 65,536 nodes has 74 MB. Two runs each, on a busy 32-core machine,
reading the file included:

| Library | Parsing | Peak memory |
| --- | --- | --- |
| nlohmann-json 3.11 | 3.4 to 3.6 s | 600 MB |
| RapidJSON 1.1, iterative, checking UTF-8 | 1.0 to 1.3 s | 229 MB |

RapidJSON also keeps repeated keys, so they can be refused. simdjson was not tried, since its tree gives no place
for a syntax error. Checking and sorting the delays take about as long again. Nodes are forked without exec, so the
file is read once.
