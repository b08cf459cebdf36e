"""Checks of what records say. Each yields (held, what it would mean if not) for each case."""

import json
from collections import Counter
from itertools import combinations, pairwise

from . import mpi_causes
from .history import FINAL, SECOND, is_charged, rows

CHAIN_FIELDS = {"chain", "other_chains", "other_chain_ends", "continues_in", "fold"}
# Totals are by the second, so taking the causes out of them is exact only to a part of those.
BLURRED_SHARE = 0.1
JUDGED_RUNS = 8
LEAST_UNUSUAL_NS = 20_000


def saved(history):
    for finals in history.finals.values():
        yield from (answer for answer in finals.values() if answer.state == "saved")


def witnessed(history):
    """Each saved record that all nodes saw triggered, with what each noted."""
    for answer in saved(history):
        seen = history.triggers.get(answer.key, {}).get(answer.generation, {})
        if seen and len(seen) == history.launchers[answer.key[0]][0]["nodes"]:
            yield answer, answer.record, seen


def surely_last(history, seen):
    """The node that was ready last, and by how much at least. Not positive means unknown."""
    last = max(seen.values(), key=lambda node: node["ready"][0])
    others = max(node["ready"][1] for node in seen.values() if node is not last)
    return last, last["ready"][0] - others - history.slack


def subscribers_agree(history):
    for key, generations in history.triggers.items():
        for generation, seen in generations.items():
            told = {str([n["winner"], n["ready_last"], n["more_ties"]]) for n in seen.values()}
            yield len(told) == 1, f"{key} {generation}: nodes were told {told}"
            ready = max(node["ready"][0] for node in seen.values())
            yield ready <= history.triggered_at(key, generation), \
                f"{key} {generation} triggered before all had arrived"


def record_is_what_was_sent(history):
    sent = {((e["run"], e["barrier"]), e["generation"]): e for e in history.events["sent"]}
    for answer in saved(history):
        record = answer.record
        if sent:
            given = sent.get((answer.key, answer.generation), {}).get("duration_ns")
            yield record["duration_ns"] == given, f"{answer}: the writer was given {given}"
        seen = history.triggers.get(answer.key, {}).get(answer.generation)
        if seen:
            node = seen[min(seen)]
            stored = [record["waited_on"][f] for f in ("node", "op_id", "precondition", "ready_ns")]
            yield stored == node["winner"], f"{answer}: {stored}, but {node['winner']} in band"
            ties, told = record["ready_last"], node["ready_last"]
            same = set(told) <= set(ties) and ties[0] == told[0]
            yield same and (node["more_ties"] or len(ties) == len(told)), \
                f"{answer}: ready_last is {ties}, but {told} in band"


def nothing_is_invented(history):
    lengths = {key: n for run in history.launchers for key, n in history.lengths(run).items()}
    for key, finals in history.finals.items():
        if key in lengths:
            # A node that was killed may have triggered what no witness had time to write down.
            limit = lengths[key] + (0 if history.ended_well(key[0]) else 2)
            yield max(finals) < limit, f"{key} has generation {max(finals)}, which never triggered"
    for answer, _, seen in witnessed(history):
        ready = max(node["ready"][0] for node in seen.values())
        yield history.final_before(answer.key, ready - history.slack) <= answer.generation, \
            f"{answer} was final before its last arrival"


def last_is_the_truth(history):
    waited_on_last = []
    for answer, record, seen in witnessed(history):
        last, gap = surely_last(history, seen)
        if gap > 0:
            yield last["node"] in record["ready_last"], \
                f"{answer}: {last['node']} was last by {gap} ns, not {record['ready_last']}"
        if gap > 10_000_000:
            yield record["ready_last"] == [last["node"]] or record["error_ns"] * 4 > gap, \
                f"{answer}: a gap of {gap} ns is called a tie of {record['ready_last']}"
            # Any other arrival that the tree waited on must have been held up for that long.
            lost = (record["cause"] or {}).get("excess_ns", 0)
            yield record["waited_on"]["node"] == last["node"] or lost > gap / 8, \
                f"{answer}: waited on {record['waited_on']}, {gap} ns before {last['node']}"
            waited_on_last.append(record["waited_on"]["node"] == last["node"])
    # That excuse is the record's own word. Such hold-ups are rare, even on a loaded machine.
    if len(waited_on_last) >= 20:
        share = sum(waited_on_last) / len(waited_on_last)
        yield share > 2 / 3, f"the tree waited on a node 10 ms late in only {share:.0%} of steps"
    for truth in history.events["truth"]:
        answer = history.finals[truth["run"], truth["barrier"]].get(truth["generation"])
        if answer and answer.state == "saved":
            (node, ns), *others = truth["ready"]
            # A real driver reads its clock before the runtime does, and can be descheduled between.
            sure = truth["exact"] or all(ns - other > 50_000_000 for _, other in others)
            ties = {node} | {n for n, other in others if truth["exact"] and ns - other < 100}
            if sure:
                yield ties <= set(answer.record["ready_last"]), f"{answer}: truly {truth['ready']}"


def records_are_well_formed(history):
    for answer in history.answers:
        if answer.state != "saved":
            record = answer.record
            yield answer.state in ("dropped", "pending") and record.get("reason") \
                and record.get("reason_code", "other") != "other" \
                and not {"last", "cause", "chain"} & set(record), f"{answer}: {answer.text}"
    for answer in saved(history):
        record = answer.record
        ties, mpi = record["ready_last"], history.is_mpi(answer.key[0])
        yield (record["waited_on"] is None) == mpi, f"{answer}: {answer.text}"
        waited = (record["waited_on"] or {"node": ties[0]})["node"]
        verdict = "transit" if waited not in ties else "clear" if len(ties) == 1 else "tie"
        yield (record["run"], record["barrier"]) == answer.key and record["verdict"] == verdict \
            and record["last"] == sorted({waited, *ties}), f"{answer}: {answer.text}"
        before = history.finals[answer.key].get(answer.generation - 1)
        if before and before.state == "saved":
            yield record["duration_ns"] == record["triggered_ns"] - before.record["triggered_ns"], \
                f"{answer}: its duration is not the time since the trigger before"


def chains_are_whole(history):
    for answer in saved(history):
        record = answer.record
        if "chain" not in record:
            continue
        chains = [record["chain"], *record["other_chains"]]
        for chain, end in zip(chains, [record, *record["other_chain_ends"]]):
            ended = chain and chain[-1]["delayed_by"] in ("start", "barrier", "folded")
            yield ended or end["continues_in"] is not None or end["fold"], \
                f"{answer}: a chain breaks off: {chain}"
            older = history.finals[answer.key].get(end["continues_in"])
            yield not older or older.state == "saved", f"{answer}: a chain goes on in {older}"
        starts = {chain[0]["node"] for chain in chains if chain}
        first = record["ready_last"][0]
        yield {(record["waited_on"] or {"node": first})["node"], first} <= starts, \
            f"{answer}: chains start only from {starts}"


def is_the_sum(record, cause, links):
    """On the runtime, where the op has no cause of the other scope."""
    whole_ns = sum(link["duration_ns"] for link in links)
    left_ns = whole_ns - sum(one["duration_ns"] for link in links for one in link.get("stalls", []))
    if cause["runs"] != len(links):
        return record["fold"] and cause["runs"] > len(links) and cause["duration_ns"] > left_ns
    if cause["scope"] == "all":
        return 0 <= cause["duration_ns"] <= whole_ns
    return cause["duration_ns"] in (whole_ns, left_ns)


def charged_meanwhile_ns(finals, answer, cause):
    """What earlier records charged the op since this one's chain began."""
    record = answer.record
    began_ns = record["triggered_ns"] - (record["fold"] or {"total_ns": 0})["total_ns"] \
        - sum(link["duration_ns"] + link["wait_ns"] for link in record["chain"]) \
        - sum(one["excess_ns"] for one in record["causes"] if one["link"] is None)
    sum_ns = 0
    for generation in sorted(finals, reverse=True):
        if generation >= answer.generation or finals[generation].state != "saved":
            continue
        earlier = finals[generation].record
        if earlier["triggered_ns"] < began_ns:
            break
        sum_ns += sum(min(one["excess_ns"], earlier["triggered_ns"] - began_ns)
                      for one in earlier["causes"]
                      if (one["kind"], one["op"]) == ("op", cause["op"]))
    return sum_ns


def is_a_sum_of(count, ascending, total):
    """Of over 32 numbers, nearly any total between the least and the most is one."""
    if len(ascending) > 32:
        return count <= len(ascending) \
            and sum(ascending[:count]) <= total <= sum(ascending[-count:])
    halves = [{(0, 0)}, {(0, 0)}]
    for place, number in enumerate(ascending):
        halves[place % 2] |= {(used + 1, so_far + number) for used, so_far in halves[place % 2]}
    return any((count - used, total - so_far) in halves[1] for used, so_far in halves[0])


def are_the_parts(record, own, common, links, shared_ns):
    """The runtime divides an op's runs between a cause on their node and one on all. It judges the
    largest one by one, and samples the rest. The node's has the whole length of each of its runs.
    The two may lack `shared_ns` of the excess. A link in the fold may stand for further runs, which
    are among the rest.
    """
    more_ns = own["excess_ns"] + common["excess_ns"] \
        - sum(link["duration_ns"] - link["typical_ns"] for link in links)
    in_fold = any(later["delayed_by"] == "folded" and link in links
                  for later, link in pairwise(record["chain"]))
    runs = own["runs"] + common["runs"]
    most = (more_ns + shared_ns) // LEAST_UNUSUAL_NS if in_fold else 0
    least = max(own["runs"] - len(links), common["runs"] - len(links), int(more_ns > 0))
    unlisted = range(least, min(runs - len(links), most) + 1)
    links = sorted(links, key=lambda link: link["typical_ns"] - link["duration_ns"])
    judged, rest = links[:JUDGED_RUNS], links[JUDGED_RUNS:]

    def is_the_nodes(some, with_rest):
        listed = [*some, *rest * with_rest]
        further = own["runs"] - len(listed)
        beyond_ns = own["duration_ns"] - sum(link["duration_ns"] for link in listed)
        if not with_rest or not further:
            return not further and not beyond_ns
        typical_ns = [further * link["typical_ns"] for link in links]
        return further in unlisted \
            and min(typical_ns) <= beyond_ns - more_ns <= max(typical_ns) + shared_ns

    def has_part_of_the_rest(further):
        lengths_ns = sorted(link["duration_ns"] for link in links)
        count = own["runs"] - further
        if not further:
            return is_a_sum_of(count, lengths_ns, own["duration_ns"])
        typical_ns = [further * link["typical_ns"] for link in links]
        return 0 < count <= len(links) and sum(lengths_ns[:count]) + min(typical_ns) \
            <= own["duration_ns"] - more_ns \
            <= sum(lengths_ns[-count:]) + max(typical_ns) + shared_ns

    if not unlisted or more_ns < -shared_ns:
        return False
    return any(is_the_nodes(some, with_rest) for count in range(len(judged) + 1)
               for some in combinations(judged, count) for with_rest in (False, True)) \
        or len(rest) > 1 and any(map(has_part_of_the_rest, {0, *unlisted}))


def causes_are_their_links(history):
    """An op's cause sums its unusual runs on the chain. Stalls in them may be causes apart."""
    for answer in saved(history):
        record = answer.record
        yield record["cause"] == next(iter(record["causes"]), None), f"{answer}: {answer.text}"
        seldom = [one for one in record["causes"] if one["kind"] == "op" and not one["op_id"]
                  and history.is_mpi(answer.key[0])]
        if seldom:
            # They stand for many ops that seldom run, and get only what nothing else explains.
            yield record["usual_ns"] is not None \
                and not any(one["typical_ns"] for one in seldom) \
                and sum(one["excess_ns"] for one in record["causes"]) \
                <= beyond_usual_ns(record) + len(seldom), f"{answer}: {answer.text}"
        for cause in record["causes"] if "chain" in record else []:
            yield 0 < cause["excess_ns"] == cause["duration_ns"] - cause["typical_ns"], \
                f"{answer}: the excess does not add up: {cause}"
            if cause["kind"] != "op":
                continue
            link = record["chain"][cause["link"]]
            if cause in seldom:
                yield link["unusual"] and link["node"] == cause["node"], \
                    f"{answer}: {cause} is not its link, {link}"
                continue
            mpi = history.is_mpi(answer.key[0])
            like = [link for link in record["chain"]
                    if link["unusual"] and link["op"] == cause["op"]
                    and (link["node"] == cause["node"] or mpi and cause["scope"] == "all")
                    and (not seldom or link["typical_ns"] or link["op_id"] == cause["op_id"])]
            yield link in like and all(link[key] == cause[key] for key in ("node", "op_id")), \
                f"{answer}: {cause} is not its link, {link}"
            parts = {one["scope"]: one for one in record["causes"]
                     if all(one[key] == cause[key] for key in ("kind", "node", "op"))}
            if not mpi and len(parts) == 2:
                shared_ns = charged_meanwhile_ns(history.finals[answer.key], answer, cause)
                yield are_the_parts(record, parts["node"], parts["all"], like, shared_ns), \
                    f"{answer}: {parts} are not the sum of {like}"
                continue
            yield (mpi_causes.is_the_sum if mpi else is_the_sum)(record, cause, like), \
                f"{answer}: {cause} is not the sum of {like}"


def passes_for_jitter(record, node, delay_ns):
    """A delay that is no cause must still be on its node's link, at its full length."""
    return "chain" not in record or any(
        link["node"] == node and link["duration_ns"] >= delay_ns and not link["unusual"]
        for link in record["chain"])


def all_arrived_at(history, key, generation):
    """No earlier than this, by any machine's clock."""
    seen = history.triggers[key][generation].values()
    return max(node["ready"][0] for node in seen) - history.slack


def path_begins_after(history, answer, node):
    """The generation before, unless the node was still busy with that when all had arrived, or had
    not spawned its next op, which it does a step ahead."""
    seen, since = history.triggers[answer.key], answer.generation - 1
    while since >= 2:
        arrived = all_arrived_at(history, answer.key, since)
        if seen[since + 1][node].get("spawned", 0) > arrived:
            since -= 2
        elif seen[since][node]["ready"][1] > arrived:
            since -= 1
        else:
            break
    return since


def is_split_by_slow_peers(history, answer, delayed):
    """Whether the whole delay is listed as a part that all nodes had and one of the node's own, and
    another node was late by its own clock for at least half of the former."""
    parts = {one["scope"]: one["excess_ns"] for one in reversed(answer.record["causes"])
             if (one["kind"], one["node"]) == ("op", delayed["node"])}
    seen = history.triggers[answer.key][answer.generation].values()
    late_ns = max(node["ready"][1] for node in seen if node is not delayed) + history.slack \
        - all_arrived_at(history, answer.key, answer.generation - 1) \
        - history.launchers[answer.key[0]][0]["work_ns"]
    return sum(parts.values()) > 0.9 * delayed["delay_ns"] and 2 * late_ns > parts.get("all", 0)


def outdone_by_a_stall(history, answer, delayed):
    """Whether the first cause outweighs the delay, and the program's own clock shows such a loss
    besides. If the peers ran long too, the delay is two causes, and it need only outweigh each."""
    causes, delay_ns = answer.record["causes"], delayed["delay_ns"]
    if not causes:
        return False
    first_ns = causes[0]["excess_ns"]
    since = path_begins_after(history, answer, delayed["node"]) if first_ns > 0.9 * delay_ns \
        else answer.generation - 1
    lost_ns = history.triggered_at(answer.key, answer.generation) - delay_ns \
        - all_arrived_at(history, answer.key, since) \
        - (answer.generation - since) * history.launchers[answer.key[0]][0]["work_ns"]
    return (first_ns > 0.9 * delay_ns or is_split_by_slow_peers(history, answer, delayed)) \
        and max(one["excess_ns"] for one in causes) == first_ns < 2 * lost_ns


def delays_are_the_cause(history):
    for answer, record, seen in witnessed(history):
        last, gap = surely_last(history, seen)
        settled = record["triggered_ns"] > 2 * SECOND and answer.generation >= 40
        if last["delay_ns"] and gap > 0 and settled and record["verdict"] == "clear":
            cause = record["cause"] or {"kind": None, "node": None}
            yield (cause["kind"], cause["node"]) == ("op", last["node"]) \
                or outdone_by_a_stall(history, answer, last) \
                or history.drowns(answer.key, answer.generation, last["delay_ns"]) \
                and passes_for_jitter(record, last["node"], last["delay_ns"]), \
                f"{answer}: node {last['node']} was delayed, but the cause is {record['cause']}"


def beyond_usual_ns(record):
    if record["usual_ns"] is None:
        return sum(cause["excess_ns"] for cause in record["causes"])
    return record["duration_ns"] - record["usual_ns"]


def row_of(cause, by):
    return cause["node"] if by == "node" else (cause["kind"], cause["kind"] == "op" and cause["op"])


def summaries_match_the_records(history):
    """Rankings and counts are kept apart from the records, and go through the same faults."""
    for got in history.events["top"]:
        finals = history.finals[got["run"], got["barrier"]].values()
        records = (answer.record for answer in finals if answer.state == "saved")
        if got["by"] == "step":
            worst = sorted(records, key=lambda one: (-beyond_usual_ns(one), one["generation"]))[:20]
            right, told = ([(one["generation"], one["duration_ns"]) for one in steps]
                           for steps in (worst, rows(got)))
        else:
            right, told = Counter(), Counter()
            for record in records:
                # A sample says for how many generations its causes count.
                times = min(record.get("stands_for", 1), len(finals))
                for cause in record["causes"]:
                    if got["by"] == "op" or is_charged(cause):
                        right[row_of(cause, got["by"])] += times * cause["excess_ns"]
            for row in rows(got):
                # The rest comes from every node's totals, and is in no record.
                told[row_of(row, got["by"])] += row["lost_ns"] - row["standing_ns"] \
                    - row["drift_ns"] + row["drift_in_causes_ns"]
        yield got["status"] == 0 and told == right, f"{got} should be {right}"
    for got in history.events["barriers"]:
        for row in rows(got) if got.get("audit") else []:
            right = Counter(a.state for a in history.finals[row["run"], row["barrier"]].values())
            yield (row["saved"], row["dropped"], row["pending"]) \
                == (right["saved"], right["dropped"], 0), f"{row} should be {right}"


def spare_ns(history, key):
    """By node: its ops' time on the saved paths, beyond the program's own least and the causes."""
    least_ns, spare = history.launchers[key[0]][0]["work_ns"], Counter()
    for record in (one.record for one in history.finals[key].values() if one.state == "saved"):
        for link in record["chain"]:
            spare[link["node"]] += link["duration_ns"] - least_ns * (link["op"] == "work")
        for cause in record["causes"]:
            spare[cause["node"]] -= cause["excess_ns"] * (cause["kind"] == "op")
    return spare


def totals_charge_only_lost_time(history):
    """Standing excess and drift are in no record, so the time that the run can have lost bounds
    them. A delay that was charged twice, or to the wrong node, would not fit."""
    standing = {}
    drift_ns = {(got["run"], got["barrier"]): sum(row["drift_ns"] for row in rows(got))
                for got in history.events["top"] if got["by"] == "op"}
    for got in history.events["top"]:
        key, ranked = (got["run"], got["barrier"]), rows(got)
        records = [one.record for one in history.finals[key].values() if one.state == "saved"]
        if got["by"] == "step" or not records:
            continue
        last = max(records, key=lambda record: record["generation"])
        lost_ns = last["triggered_ns"] + sum(record["error_ns"] for record in records) \
            - last["generation"] * history.launchers[key[0]][0]["work_ns"]
        caused_ns = sum(cause["excess_ns"] for record in records for cause in record["causes"])
        blur_ns = caused_ns * BLURRED_SHARE
        parts = [row[part] for row in ranked for part in ("standing_ns", "drift_ns")]
        yield min(parts, default=0) >= 0 and sum(parts) <= max(0, lost_ns - caused_ns) + blur_ns, \
            f"{key} can have lost {lost_ns} ns, but causes have {caused_ns} and totals {parts}"
        let_off = [row["drift_in_causes_ns"] for row in ranked]
        yield min(let_off, default=0) >= 0 and sum(let_off) <= drift_ns[key] + blur_ns, \
            f"{key}: causes are let off {let_off} ns by {got['by']}, for a drift of {drift_ns[key]}"
        total_ns = sum(row["standing_ns"] for row in ranked)
        yield abs(standing.setdefault(key, total_ns) - total_ns) <= len(ranked) + 100, \
            f"{key}: standing excess is {total_ns} by {got['by']}, and else {standing[key]}"
        # A folded chain does not say whose its time was.
        if got["by"] == "node" and all("chain" in one and not one["fold"] for one in records):
            spare = spare_ns(history, key)
            for row in ranked:
                part_ns = row["standing_ns"] + row["drift_ns"]
                yield part_ns <= max(0, spare[row["node"]]) + blur_ns, \
                    f"{key}: {spare[row['node']]} ns of the paths are left for {part_ns}: {row}"


def final_never_changes(history):
    first = {}
    for answer in history.answers:
        if answer.state not in FINAL:
            continue
        form = '"chain":' in answer.text
        earlier = first.setdefault((answer.key, answer.generation, form), answer)
        yield earlier.text == answer.text, f"{answer}: {answer.text} was {earlier.text}"
        fullest = history.finals[answer.key][answer.generation]
        if earlier is answer and fullest.text != answer.text:
            brief = {k: v for k, v in fullest.record.items() if k not in CHAIN_FIELDS}
            yield json.loads(answer.text) == brief, f"{answer}: {answer.text} was {fullest.text}"
