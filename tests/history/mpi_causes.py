"""Whether an op's cause under MPI is the sum of its runs on the chain.

A run's excess, less its stalls, is a part that the peers had too and a part of the rank's own.
The first goes to the op's cause of scope `all`. The second goes to the rank's cause, which has the
run's whole length, and the first part as typical time. Either part may instead be jitter, in no
cause, and either cause may be too small to list. The record does not say which run went where.
"""

import math
from itertools import combinations

MOST_CAUSES = 8
# Over several hosts, links add up to their generation only this well.
PLACED_WITHIN_NS = 250_000
# What all ranks lost is jitter up to the op's typical time, but within these bounds.
COMMON_JITTER_NS = 100_000, 500_000
# Peers did alike if they lost more than jitter, or half of the run's excess, by a histogram.
MOST_SHARE_OF_OWN_JITTER = 0.52
# With less excess, a run may be held against what other hosts did beside another run.
LEAST_ALWAYS_COMPARED_NS = 1_000_000


def length_ns(run):
    """Stalls of other kinds are no part of the run."""
    return run["duration_ns"] - sum(stall["duration_ns"] for stall in run.get("stalls", [])
                                    if stall["kind"] in ("relay", "profiler"))


def excess_ns(run):
    return length_ns(run) - run["typical_ns"]


def common_jitter_ns(run):
    return sorted([*COMMON_JITTER_NS, run["typical_ns"]])[1]


def own_jitter_ns(run):
    whole_ns = run["duration_ns"] - run["typical_ns"]
    return max(MOST_SHARE_OF_OWN_JITTER * whole_ns,
               (excess_ns(run) - common_jitter_ns(run)) * (whole_ns < LEAST_ALWAYS_COMPARED_NS))


def most_overdue_ns(record, runs):
    """The path's earliest run lacks the excess that it had at the previous trigger."""
    before_ns = sum(link["duration_ns"] + link["wait_ns"] for link in record["chain"]) \
        + (record["fold"] or {"total_ns": 0})["total_ns"] - record["duration_ns"] + PLACED_WITHIN_NS
    return max([0, *(before_ns - run["wait_ns"] - run["typical_ns"] for run in runs
                     if run is record["chain"][-1] or run["delayed_by"] == "folded")])


def least_excess_ns(record, runs, jitter_ns):
    return max(0, sum(max(0, excess_ns(run) - jitter_ns(run)) for run in runs)
               - most_overdue_ns(record, runs))


def too_small_to_list(record):
    """An excess under this need not be in `causes`. Seldom work is listed on top of the most."""
    excesses = [cause["excess_ns"] for cause in record["causes"]]
    return max([min(excesses[0] // 10, 1_000_000), *(ns + 1 for ns in excesses[MOST_CAUSES - 1:])])


def other_scope(record, cause, node):
    """The cause with the other part of that rank's runs, or the largest that may be unlisted."""
    return next((one for one in record["causes"]
                 if (one["kind"], one["op"]) == ("op", cause["op"]) and one["op_id"]
                 and one["scope"] != cause["scope"]
                 and (one["scope"] == "all" or one["node"] == node)),
                {"excess_ns": too_small_to_list(record), "runs": math.inf, "duration_ns": math.inf})


def is_the_ranks_sum(record, cause, runs, left_out):
    common = other_scope(record, cause, cause["node"])
    spare_ns = common["excess_ns"] - least_excess_ns(record, left_out, own_jitter_ns)
    lacking_ns = sum(map(length_ns, runs)) - cause["duration_ns"]
    shared_ns = cause["typical_ns"] - sum(run["typical_ns"] for run in runs)
    if spare_ns < 0 or common["runs"] < len(left_out) or shared_ns < 0 \
            or cause["excess_ns"] + spare_ns < least_excess_ns(record, runs, common_jitter_ns):
        return False
    if cause["runs"] > len(runs):
        return lacking_ns < most_overdue_ns(record, runs)
    return 0 <= lacking_ns <= most_overdue_ns(record, runs)


def is_the_sum_of_all(record, cause, runs, left_out):
    least_ns = 0
    for node in {run["node"] for run in [*runs, *left_out]}:
        own = other_scope(record, cause, node)
        shared, alone = ([run for run in some if run["node"] == node] for some in (runs, left_out))
        spare_ns = own["excess_ns"] - least_excess_ns(record, alone, common_jitter_ns)
        if spare_ns < 0 or own["runs"] < len(alone) \
                or own["duration_ns"] < sum(run["typical_ns"] for run in alone) \
                + least_excess_ns(record, alone, lambda run: 0):
            return False
        least_ns += max(0, least_excess_ns(record, shared, own_jitter_ns) - spare_ns)
    typical_ns = sum(run["typical_ns"] for run in runs)
    if cause["runs"] > len(runs):
        return cause["typical_ns"] > typical_ns and cause["excess_ns"] > least_ns
    return cause["typical_ns"] == typical_ns \
        and least_ns <= cause["excess_ns"] <= sum(map(excess_ns, runs))


def is_the_sum(record, cause, like):
    """`like` are the listed runs that it may have. A fold may hide any number of others."""
    holds = is_the_sum_of_all if cause["scope"] == "all" else is_the_ranks_sum
    others = [run for run in like if run is not record["chain"][cause["link"]]]
    surplus = len(like) - cause["runs"]
    counts = range(max(surplus, 0), (len(others) if record["fold"] else surplus) + 1)
    return any(holds(record, cause, [run for run in like if run not in left_out], left_out)
               for count in counts for left_out in combinations(others, count))
