"""Checks of what the application goes through. Each yields (held, what it would mean if not)."""

import re
import statistics

from .history import (AGENT_LOSSES, DOWN, SECOND, STATUS_DUE_NS, clock, is_charged, rows,
                      usual_around, usual_before)

UNREACHABLE = DOWN | {"cut_writers"}
# A cause sums an op's unusual runs, so it holds a paused node's injected delays too.
PAUSE_WITH_DELAYS = 1.2


def node_set(text):
    ranges = [[int(n) for n in part.split("-")] for part in text.split(",") if part]
    return {node for bounds in ranges for node in range(bounds[0], bounds[-1] + 1)}


HOST = r"host \S+ \(nodes? ([\d,-]+)\)"


def accused(reason):
    """Every node that a reason names, other than to say which nodes a host has."""
    named = re.findall(r"nodes? (\d[\d,-]*)", re.sub(HOST, "", reason or ""))
    return set().union(*map(node_set, named))


def broken_links(reason):
    """(the nodes of a host, those of one that it could not reach) for each pair in a reason."""
    clauses = [re.findall(HOST, clause) for clause in (reason or "").split("; ")
               if "could not reach" in clause]
    return [(node_set(ends[0]), node_set(end)) for ends in clauses for end in ends[1:]]


def crosses(link, lost):
    """Whether the cut around the nodes `lost` lies between the link's two hosts."""
    near, far = link
    return near <= lost and not far & lost or far <= lost and not near & lost


def leaves_no_evidence(fault):
    """A host's loss of power looks like a cut."""
    return fault["kind"] == "power" or fault["kind"] == "silence" and fault.get("cut")


def tells_of(fault, reason):
    """A death names just the dead. A cut names nobody, and only links that it broke."""
    lost, links = set(fault["nodes"]), broken_links(reason)
    if leaves_no_evidence(fault):
        return not accused(reason) and links and all(crosses(link, lost) for link in links)
    return accused(reason) == lost and not links


def failures(history, run):
    """What each node of a run that failed was told."""
    return {e["node"]: e for e in history.events["failed"] if e["run"] == run}


def steps(history, run):
    """(start, end, the root's note) for each step in which no node was delayed or faulty."""
    seen = history.triggers.get((run, "step"), {})
    for generation, nodes in seen.items():
        if 0 in nodes and 0 in seen.get(generation - 1, {}):
            began, ended = seen[generation - 1][0]["ns"], nodes[0]["ns"]
            delayed = any(node["delay_ns"] for node in nodes.values())
            if not delayed and not history.disturbed(run, began, ended):
                yield began, ended, nodes[0]


def outlived_its_entries(history, run, generation_at):
    """Whether the solver filled a rank's 65,536 entries since, at ten a step, with no agent awake
    to read them."""
    for fault in history.node_faults:
        if (fault["kind"], fault["run"]) == ("pause_agent", run) \
                and fault["began"] - SECOND < generation_at < fault["ended"]:
            times = (history.triggered_at((run, "world"), n) for n in history.finals[run, "world"])
            return sum(generation_at < (at or 0) < fault["ended"] for at in times) > 6_500
    return False


def dropped_only_past_the_buffer(history):
    for key, finals in history.finals.items():
        buffer = next((launcher["buffer"] for launcher in history.launchers.get(key[0], [])), 0)
        deaths = history.deaths(key[0])
        for answer in finals.values():
            at = history.triggered_at(key, answer.generation)
            if answer.state == "saved":
                yield True, ""
            elif at is None or any(at > death["began"] - SECOND for death in deaths):
                yield deaths, f"{answer} is dropped: {answer.text}"
            elif any(fault["kind"] == "deaf" and fault["run"] == key[0]
                     and fault["began"] - SECOND < at < fault["ended"] + SECOND
                     for fault in history.node_faults):
                yield True, ""  # Its walk could not reach a rank.
            elif outlived_its_entries(history, key[0], at):
                yield "its path was overwritten" in answer.text, \
                    f"{answer} is dropped: {answer.text}"
            else:
                oldest = history.triggered_at(key, answer.generation - buffer + 1)
                yield oldest and len(history.impaired(at - SECOND, at)) > 1 \
                    and len(history.impaired(oldest, oldest + SECOND)) > 1, \
                    f"{answer} is dropped with no outage as long as the buffer: {answer.text}"


def buffer_is_bounded(history):
    for began, ended in history.outages(UNREACHABLE):
        for key, finals in history.finals.items():
            kept = [generation for generation, answer in finals.items() if answer.state == "saved"
                    and began < (history.triggered_at(key, generation) or 0) - 2 * history.slack
                    < ended - SECOND / 2]
            if kept:
                buffer = history.launchers[key[0]][0]["buffer"]
                yield len(kept) <= buffer, f"{key} kept {len(kept)} in an outage, past {buffer}"


def application_never_waits(history):
    outages = history.outages(UNREACHABLE)
    for run in history.launchers:
        calm, rough = [], []
        for began, ended, root in steps(history, run):
            yield history.elapsed(began, ended) < SECOND, f"{run}: a step hung {clock(began)}"
            if any(start < began and ended < end for start, end in outages):
                rough.append((began, ended - began, root["resident"]))
            elif not history.impaired(began, ended):
                calm.append((began, ended - began, root["resident"]))
        if min(len(calm), len(rough)) >= 100:
            if history.quiet:
                limit, ratio = 1.02, statistics.mean(ns for _, ns, _ in rough) \
                    / statistics.mean(ns for _, ns, _ in calm)
            else:  # A shared machine's load moves the mean by far more than 2%.
                limit, ratio = 1.5, statistics.median(
                    ns / usual_around(began, calm, 20) for began, ns, _ in rough)
            yield ratio < limit, f"{run}: steps took {ratio:.3f} times as long in outages"
            ratios = [ns / before_ns for began, ns, _ in rough
                      if (before_ns := usual_before(began, calm, 20))]
            if ratios:
                ratio = statistics.median(ratios)
                yield ratio < 3, f"{run}: steps took {ratio:.3f} times as long as before outages"
            grown = max(size for *_, size in rough) - max(size for *_, size in calm)
            yield grown < 8e6 * history.slowness**2, f"{run}: the root grew by {grown} bytes"


def goes_on_after_bad_links(history):
    for fault in history.node_faults:
        key = history.main_key(fault["run"])
        if fault["kind"] == "lossy" and history.ended_well(fault["run"]):
            times = (history.triggered_at(key, n) for n in range(history.lengths(key[0])[key]))
            after = next((time for time in times if time and time > fault["ended"]), None)
            yield after is not None and history.elapsed(fault["ended"], after) < 4 * SECOND, \
                f"{key} did not go on when its links were good again {clock(fault['ended'])}"


def exits_with_its_own_status(history):
    for run, launchers in history.launchers.items():
        if not history.ended_well(run):
            continue
        finishing, finished = history.endings(run)
        for launcher in launchers:
            yield launcher["status"] == launcher["own_status"], f"{launcher}"
            yield all(file in launcher["err"] for file in launcher["files"]), \
                f"{run} did not name {launcher['files']}"
            if finishing:
                # With no profiler at all, mpirun stays two seconds after a rank's error.
                linger = 2 * SECOND * bool(launcher.get("mpirun") and launcher["own_status"])
                ended = max([launcher["ended"] - linger, *finished])
                took = history.elapsed(max(finishing) + history.slack, ended)
                yield took < 3 * SECOND, f"{run} took {took} ns to exit"


def every_node_finishes(history):
    """Only mpirun, after a rank's error, may end a node that is still in finish()."""
    for run, (launcher, *_) in history.launchers.items():
        witnessed = (run, "step") in history.triggers and history.ended_well(run)
        if witnessed and not (launcher.get("mpirun") and launcher["own_status"]):
            out = sorted(e["node"] for e in history.events["finished"] if e["run"] == run)
            yield out == list(range(launcher["nodes"])), f"{run}: only {out} returned from finish()"


def recover_is_safe_twice(history):
    for got in history.events["recover"]:
        yield got["status"] == 0, f"recover: {got}"


def none_is_ahead(history, key, lost, fault):
    """Whether, by the ranks' own clocks, the lost ones had entered before the fault each collective
    that another entered until its end. Then the others wait for messages, not for an arrival."""
    ranks = history.calls.get(key, [])

    def entered(calls, time):
        return sum(0 < ns < time for ns in calls["earliest"])

    others = [calls for calls in ranks if calls["node"] not in lost]
    return ranks and max(entered(calls, fault["undoing"] - history.slack) for calls in others) \
        <= min(entered(ranks[node], fault["applied"] + history.slack) for node in lost)


def status_names_the_missing(history):
    for fault in history.holdups():
        for got in history.events["status"]:
            waited_ns = history.elapsed(fault["applied"] + history.slack, got["began"])
            if waited_ns < STATUS_DUE_NS or got["ended"] > fault["undoing"] - history.slack:
                continue
            key = history.main_key(fault["run"])
            row = next((row for row in rows(got)
                        if (row.get("run"), row.get("barrier")) == key), {})
            lost, silent = set(fault["nodes"]), node_set(row.get("silent", ""))
            named = silent | node_set(row.get("waiting_for", ""))
            links = [(node_set(link["nodes"]), node_set(link["peer_nodes"]))
                     for link in row.get("unreachable", [])]
            # Under MPI the root is an agent, which a stopped rank does not stop.
            if 0 in lost and fault["kind"] != "cut_apps" \
                    and not (history.is_mpi(fault["run"]) and fault["kind"] == "pause"):
                right = row.get("state") == "root_silent"
            elif fault["kind"].startswith("cut"):
                ends = [end for link in links for end in link if end <= lost]
                # Some of the lost nodes may have arrived before the cut.
                right = not silent and all(crosses(link, lost) for link in links) \
                    and set().union(*ends) == lost \
                    and (0 in lost or lost & named
                         or not named and none_is_ahead(history, key, lost, fault))
            else:
                right = lost <= named and silent <= lost and not links
            yield right, f"{fault['kind']} of nodes {fault['nodes']}: status says {row}"


def status_is_prompt(history):
    """A schedule holds a fault until `status` has answered, which must not hide a slow one."""
    if history.holdups() and history.events["status"]:
        usual_ns = statistics.median(history.elapsed(got["began"], got["ended"])
                                     for got in history.events["status"])
        yield usual_ns < SECOND, f"status usually takes {usual_ns} ns"
    for fault in history.holdups():
        for got in history.events["status"]:
            if fault["applied"] <= got["began"] <= fault["undoing"] \
                    and not history.impaired(got["began"], got["ended"]):
                took_ns = history.elapsed(got["began"], got["ended"])
                yield took_ns < STATUS_DUE_NS, f"status took {took_ns} ns {clock(got['began'])}"


def paused_ns(history, run, node, began, ended):
    """A generation of a rare barrier can hold the pauses of several nodes."""
    return sum(max(0, min(ended, fault["ended"]) - max(began, fault["began"]))
               for fault in history.holdups()
               if (fault["kind"], fault["run"]) == ("pause", run) and node in fault["nodes"])


def is_cut_mpi_message(history, fault, cause):
    """It crosses the cut, and is charged to nobody, or to the host that was cut off."""
    lost = set(fault["nodes"])
    return history.is_mpi(fault["run"]) and fault["kind"].startswith("cut") \
        and cause["kind"] == "message" and crosses(({cause["node"]}, {cause["peer"]}), lost) \
        and (cause["scope"] == "link" or cause["node"] in lost)


def last_held_message(history, fault):
    """When the program's own connections had delivered what the fault held up. TCP doubles its
    waits, so that can take as long again, and longer if an earlier cut has slowed its timer."""
    end = fault["ended"] + fault["undoing"] - fault["applied"]
    return max([end] + [transit["ended"] for transit in history.events["transit"]
                        if transit["run"] == fault["run"] and transit["began"] < end])


def record_blames_the_missing(history):
    for fault in history.holdups():
        key = history.main_key(fault["run"])
        held_ns = fault["undoing"] - fault["applied"]
        # A later fault has a long record of its own.
        end = min([last_held_message(history, fault) + 4 * SECOND]
                  + [other["began"] + history.slack for other in history.holdups()
                     if other["run"] == fault["run"] and other["began"] > fault["ended"]])
        records = [answer.record for generation, answer in history.finals[key].items()
                   if answer.state == "saved"
                   and fault["began"] < (history.triggered_at(key, generation) or 0) < end]
        worst = max(records, key=lambda record: record["duration_ns"], default={})
        cause, lost = worst.get("cause"), set(fault["nodes"])
        if not cause:
            right = False
        elif not fault["kind"].startswith("cut"):
            right = cause["node"] in lost and is_charged(cause)
        elif history.is_mpi(fault["run"]):
            # A collective's messages cannot be seen.
            right = cause["kind"] == "unknown" or is_cut_mpi_message(history, fault, cause)
        else:
            right = (cause["kind"], cause["scope"]) == ("message", "link") \
                and crosses(({cause["node"]}, {cause["peer"]}), lost)
        yield right and cause["excess_ns"] > 0.9 * held_ns - history.slack, \
            f"{fault['kind']} of nodes {fault['nodes']}: the record is {worst}"
        # Nor is a healthy node charged with it in a lesser cause, or at another barrier.
        for other, finals in history.finals.items():
            for generation, answer in finals.items() if other[0] == key[0] else []:
                at = history.triggered_at(other, generation) or 0
                if answer.state == "saved" and fault["began"] < at < end:
                    since = at - answer.record["duration_ns"]
                    yield not any(
                        is_charged(one) and one["excess_ns"]
                        > max(held_ns / 2, PAUSE_WITH_DELAYS
                              * paused_ns(history, key[0], one["node"], since, at))
                        and (fault["kind"].startswith("cut") or one["node"] not in lost)
                        and not is_cut_mpi_message(history, fault, one)
                        for one in answer.record["causes"]), \
                        f"{fault['kind']} of nodes {fault['nodes']}: {answer.text}"


def death_is_reported(history):
    for run, launchers in history.launchers.items():
        for fault in history.deaths(run):
            over = max(launcher["ended"] for launcher in launchers)
            # With the root dead, the launcher's note is the only word of it, and needs collectors.
            noted = 0 not in fault["nodes"] or not any(
                began < fault["began"] and over < ended + history.slack
                for began, ended in history.outages())
            for read in history.events["read"] if noted else []:
                if read["run"] == run and read["how"] == "follow" and read["status"] is None:
                    yield history.elapsed(max(over, read["began"]), read["ended"]) < 3 * SECOND, \
                        f"--follow outlived {run}"
            if history.is_mpi(run):
                continue  # mpirun, not lastin, tells of the death.
            dead, told = set(fault["nodes"]), failures(history, run)
            # The nodes behind a cut live, and must be as right as the others.
            survivors = set(range(launchers[0]["nodes"])) - (set() if fault.get("cut") else dead)
            for node in survivors if history.events["node"] else []:
                word = told.get(node, {})
                yield tells_of(fault, word.get("error")) \
                    and word["named"] in ({None} if leaves_no_evidence(fault) else dead), \
                    f"{run}: node {node} was told {word}"
            for launcher in launchers:
                took = history.elapsed(fault["applied"], launcher["ended"])
                yield launcher["status"] != 0 and took < fault.get("timeout_s", 10) * SECOND, \
                    f"{run} ended after {took} ns: {launcher}"
            for answer in history.answers if noted else []:
                if answer.key[0] == run and (answer.state == "dropped" or (
                        answer.state == "pending" and answer.began > over + history.slack)):
                    yield tells_of(fault, answer.record["reason"]), \
                        f"{answer} does not name {dead}: {answer.text}"
            for got in history.events["runs"] if noted else []:
                for row in rows(got) if got.get("audit") else []:
                    if row["run"] == run:
                        yield tells_of(fault, row["note"]), f"{run} does not name {dead}: {row}"


def every_lost_host_is_named(history):
    """By each node that is on the root's side of the cut, and by the stored reason."""
    for fault in filter(leaves_no_evidence, history.node_faults):
        run, lost = fault["run"], set(fault["nodes"])
        reasons = {word["error"] for node, word in failures(history, run).items()
                   if (node in lost) == (0 in lost)}
        reasons |= {answer.record["reason"] for answer in history.answers
                    if answer.key[0] == run and answer.state == "dropped"}
        beyond = set(range(history.launchers[run][0]["nodes"])) - lost if 0 in lost else lost
        for reason in reasons:
            ends = {node for link in broken_links(reason) for end in link for node in end}
            yield beyond <= ends, f"after {fault}: {reason}"


def state_says_how_it_ended(history):
    """A run is `failed` only if the application failed, and `ended` only if all of it is there."""
    for got in history.events["runs"]:
        for row in rows(got) if got.get("audit") else []:
            kinds = {fault["kind"] for fault in history.deaths(row["run"])}
            launchers = history.launchers.get(row["run"])
            if not launchers:
                continue
            if kinds - AGENT_LOSSES:
                # With too few collectors as it ended, the launcher could leave no note.
                died = min(fault["began"] for fault in history.deaths(row["run"]))
                unheard = any(began < launcher["ended"] and died < ended
                              for began, ended in history.outages() for launcher in launchers)
                right = {"failed"} | ({"open", "ended"} if unheard else set())
                if unheard and "no word of the run's end" in (row["note"] or ""):
                    right.add("incomplete")
            elif kinds and row["saved"] < sum(history.lengths(row["run"]).values()):
                right = {"incomplete"}
            else:
                right = {"ended"} | ({"failed"} if launchers[0]["own_status"] else set())
            yield row["state"] in right, f"after {kinds or 'no fault'}, {row}"
