"""Checks of MPI runs. Each yields (held, what it would mean if not) for each case."""

import math
import re

from .check_records import passes_for_jitter
from .check_runs import accused
from .history import AGENT_LOSSES, SECOND, clock, is_charged, rows

# A rank's way from its own reading of the clock into the library seldom takes longer than this.
# If another was often named, wide brackets would be hiding wrong answers.
WAY_IN_NS = 5000
OVERTAKEN_SHARE = 0.005
# Of such calls in which the named rank's bracket does not show that it was held up for that long.
UNSEEN_SHARE = 0.001
# The solver makes each kind of call, and so uses each connection, once in ten steps.
STEPS_AFTER_A_CUT = 10


def called(history):
    """Each saved record, with every rank's notes on its communicator."""
    for key, ranks in history.calls.items():
        for answer in history.finals[key].values():
            if answer.state == "saved" and history.triggered_at(key, answer.generation):
                yield answer, answer.record, ranks


def column(ranks, field, generation):
    return [calls[field][generation] for calls in ranks]


def results_keep_their_bits(history):
    plain = {(e["library"], e["barrier"], e["node"]): e["sum"]
             for e in history.events["unprofiled"]}
    for (run, barrier), ranks in history.calls.items():
        library = history.launchers[run][0]["library"]
        # With no profiler too, MPICH over TCP can return a wrong sum from a call that a killed rank
        # never entered.
        killed = {node for fault in history.deaths(run) if fault["kind"] == "kill"
                  for node in fault["nodes"] if library == "mpich" and history.mpi_over_tcp}
        entered = min((len(c["sum"]) for c in ranks if c["node"] in killed), default=None)
        for calls in ranks:
            right = plain[library, barrier, calls["node"]]
            for generation, (bits, left) in enumerate(zip(calls["sum"][:entered], calls["left"])):
                if left:
                    yield bits == right[generation % len(right)], f"{run}/{barrier} {generation}"


def last_rank_is_the_truth(history):
    clear, overtaken, widths_ns = 0, [], []
    for answer, record, ranks in called(history):
        earliest = column(ranks, "earliest", answer.generation)
        # A rank can be killed before it has noted the second time.
        latest = [ns or math.inf for ns in column(ranks, "latest", answer.generation)]
        yield all(ns < math.inf or not left
                  for ns, left in zip(latest, column(ranks, "left", answer.generation))), \
            f"{answer}: a call returned with no second time: {latest}"
        last = earliest.index(max(earliest))
        # The set holds a rank that can have been last, and one alone if the gap is wide.
        yield max(latest[rank] for rank in record["ready_last"]) \
            >= earliest[last] - history.slack, f"{answer}: {earliest} to {latest}: {record}"
        gap = earliest[last] - max(latest[:last] + latest[last + 1:]) - history.slack
        if gap > 1_000_000:
            yield record["ready_last"] == [last] or record["error_ns"] * 4 > gap, \
                f"{answer}: a gap of {gap} ns is called a tie of {record['ready_last']}"
        if earliest[last] - sorted(earliest)[-2] > WAY_IN_NS + history.slack:
            clear += 1
            widths_ns.append(latest[last] - earliest[last])
            if last not in record["ready_last"]:
                overlap_ns = max(latest[rank] for rank in record["ready_last"]) - earliest[last]
                overtaken.append((overlap_ns + history.slack, f"{answer}: {earliest} to {latest}"))
    if clear:
        yield len(overtaken) <= 5 + clear * OVERTAKEN_SHARE, \
            f"in {len(overtaken)} of {clear} calls the last rank to set out is not named"
        # A rank that truly entered later ends its bracket a usual width after the other set out.
        usual_ns = sorted(widths_ns)[clear // 4]
        unseen = [call for overlap_ns, call in overtaken if overlap_ns < usual_ns]
        yield len(unseen) <= 1 + clear * UNSEEN_SHARE, \
            f"{len(unseen)} of {clear} calls name a rank that nothing held up: {unseen[:3]}"


def generations_are_the_calls(history):
    """A record that was numbered wrongly would have another call's time."""
    for key, ranks in history.calls.items():
        before = None
        for generation, answer in sorted(history.finals[key].items()):
            entered = all(generation < len(calls["earliest"]) for calls in ranks)
            yield entered, f"{answer} is final, but not all ranks entered it"
            over = history.triggered_at(key, generation)
            if not entered or not over or answer.state != "saved":
                before = None
                continue
            began = max(column(ranks, "earliest", generation)) - history.slack
            yield history.final_before(key, began) <= generation, f"{answer} was final too soon"
            record = answer.record
            if before:
                least, most = began - before[1], over - before[0]
                error = record["error_ns"] + before[2] + most / 2000
                yield least - error <= record["duration_ns"] <= most + error, \
                    f"{answer} took {least} to {most} ns, not {answer.text}"
            before = began, over, record["error_ns"]


def steps_are_their_generations(history):
    """Steps are worked out from facts that go through the same faults."""
    for got in history.events["steps"]:
        # A run can end before its loop has been found.
        yield got["status"] in (0, 2), f"{got['run']}: status {got['status']}: {got['err']}"
        before = None
        for step in rows(got):
            if step["state"] != "saved":
                before = None
                continue
            span = step["generations"]
            finals = history.finals[got["run"], span["barrier"]]
            parts = [finals.get(number) for number in range(span["first"], span["last"] + 1)]
            yield before in (None, span["first"] - 1), f"{step} does not follow {before}"
            before = span["last"]
            # Either log can be the further on when their writer is lost.
            yield all(parts) or not history.ended_well(got["run"]), f"{step} has {parts}"
            if all(part and part.state == "saved" for part in parts):
                yield step["duration_ns"] == sum(part.record["duration_ns"] for part in parts), \
                    f"{step} is not the sum of {parts}"


def had_a_head_start(ranks, generation, slow, delay_ns):
    """Whether the delay was over before another rank had even left the call before."""
    left = column(ranks, "left", generation - 1)
    return max(left) - left[slow] > delay_ns


def outdone_by_stalls(record, off_core_ns, delay_ns):
    """Whether one rank is charged as much for lost cores, and by its own clocks did lose that."""
    rank = record["cause"]["node"] if record["cause"] else None
    stalls_ns = sum(one["excess_ns"] for one in record["causes"]
                    if one["node"] == rank and one["kind"] in ("profiler", "relay"))
    return stalls_ns > 0.9 * delay_ns and off_core_ns[rank] > 0.9 * stalls_ns


def outrun_by_a_stall(record, ranks, generation, slow):
    """Whether a rank that needed nothing of the delayed one arrived after all that did, and by its
    own clocks lost its core for what it is charged. Then the delay had slack."""
    cause, entered = record["cause"], column(ranks, "earliest", generation)
    # A send of one number waits for nobody, so only the halo's receiver needs the delayed rank.
    held = slow, (slow + 1) % len(ranks)
    held_until = max(column(ranks, "latest", generation)[rank] for rank in held)
    delay_ns = column(ranks, "delay_ns", generation)[slow]
    return bool(cause) and cause["kind"] in ("profiler", "relay") \
        and sum(one["excess_ns"] for one in record["causes"]) > 0.9 * delay_ns \
        and entered[cause["node"]] > held_until \
        and column(ranks, "off_core_ns", generation)[cause["node"]] > 0.9 * cause["excess_ns"]


def late_ns(ranks, generation, rank):
    """How long the rank took in the step, at most, without its wait for the halo's sender. Unlike
    time off the core, this holds a stall that counts as CPU time, and none that a wait hid."""
    halo, entered = (column(ranks, field, generation) for field in ("halo_ns", "earliest"))
    before_ns = halo[rank] - max(column(ranks, "earliest", generation - 1))
    # These clocks cannot tell which end held up an exchange that both had begun.
    after_ns = max(entered[one] - max(halo[one], halo[one - 1])
                   for one in (rank - 1, rank, (rank + 1) % len(ranks)))
    way_in_ns = max(0, ranks[rank]["latest"][generation] - entered[rank])
    return max(0, before_ns) + after_ns + way_in_ns


def no_waiter_gets_a_delay(history):
    """No other rank is charged half of a delay, unless its own clock shows half of the charge."""
    for answer, record, ranks in called(history):
        delays = column(ranks, "delay_ns", answer.generation)
        for rank, delay_ns in enumerate(delays) if any(delays) and answer.generation else []:
            charged_ns = sum(one["excess_ns"] for one in record["causes"]
                             if one["node"] == rank and is_charged(one))
            if not delay_ns:
                lost_ns = late_ns(ranks, answer.generation, rank) + history.slack
                yield charged_ns <= max(max(delays) / 2, 2 * lost_ns), \
                    f"{answer}: rank {rank} took {lost_ns} ns, and {delays} is in {answer.text}"


def delayed_ranks_are_the_cause(history):
    named, head_starts, unwitnessed = [], [], []
    for answer, record, ranks in called(history):
        delays = column(ranks, "delay_ns", answer.generation)
        if any(delays) and record["triggered_ns"] > 2 * SECOND and answer.generation > 500:
            cause = record["cause"] or {"node": None, "excess_ns": 0}
            slow = delays.index(max(delays))
            right = cause["node"] == slow
            # If the rank lost its core meanwhile, its delay is two causes, and either may be less.
            listed = sum(one["excess_ns"] for one in record["causes"] if one["node"] == slow)
            # Amid jitter another rank may have been later, but its work must not get the delay.
            shifted = any(one["kind"] == "op" and one["node"] != slow and is_charged(one)
                          and one["excess_ns"] > max(delays) / 2 for one in record["causes"])
            explained = right or max(cause["excess_ns"], listed) > 0.9 * max(delays) \
                or not shifted and outdone_by_stalls(
                    record, column(ranks, "off_core_ns", answer.generation), max(delays)) \
                or not shifted and outrun_by_a_stall(record, ranks, answer.generation, slow) \
                or history.drowns(answer.key, answer.generation, max(delays)) \
                and (not shifted or passes_for_jitter(record, slow, max(delays)))
            head_start = not explained and not shifted \
                and had_a_head_start(ranks, answer.generation, slow, max(delays))
            yield explained or head_start, f"{answer}: {delays}: {answer.text}"
            head_starts.append(head_start)
            lost_ns = column(ranks, "off_core_ns", answer.generation)
            unwitnessed.append(bool(not right and record["cause"] and is_charged(cause)
                                    and 2 * lost_ns[cause["node"]] < cause["excess_ns"]))
            named += [right] * (record["duration_ns"] < 1.2 * max(delays))
    # That excuse would also cover a rank that only waited. Stalls of just that length are rare.
    if len(named) >= 20:
        yield sum(named) > 0.9 * len(named), f"only {sum(named)} of {len(named)} delays are named"
    # A stall can count as CPU time, so the witness misses one now and then, but not most.
    if len(unwitnessed) >= 10:
        yield 2 * sum(unwitnessed) < len(unwitnessed), \
            f"{sum(unwitnessed)} of {len(unwitnessed)} delays went to a rank that lost no such time"
    if head_starts:
        yield sum(head_starts) <= 2 + 0.02 * len(head_starts), \
            f"{sum(head_starts)} of {len(head_starts)} delays have only a head start as an excuse"


def held_up(history, stop, left, began, ended):
    """TCP doubles its waits, so a step can outlast a fault by as long as it had waited. Each
    connection has its own timer, so after a cut that step may be one of the next few."""
    soon = sum(stop["ended"] < ns <= ended for ns in left) <= STEPS_AFTER_A_CUT
    since = min(began, stop["began"]) if stop["kind"].startswith("cut") and soon else began
    return stop["began"] < ended and since < stop["ended"] \
        and history.elapsed(began, stop["began"]) < SECOND \
        and history.elapsed(stop["ended"], ended) < SECOND + stop["ended"] - since


def solver_never_waits(history):
    for (run, barrier), ranks in history.calls.items():
        # Lost packets hold up the library's own messages too.
        stops = [fault for fault in history.node_faults if fault["run"] == run
                 and (fault in history.holdups() or fault["kind"] == "lossy")]
        left = [ns for ns in ranks[0]["left"] if ns] if barrier == "world" else []
        for began, ended in zip(left, left[1:]):
            yield ended - began < SECOND or history.elapsed(began, ended) < SECOND \
                or any(held_up(history, stop, left, began, ended) for stop in stops), \
                f"{run}: a step hung {clock(began)} for {ended - began} ns"


def finalize_returns(history):
    for run in {run for run, _ in history.calls}:
        kinds = {fault["kind"] for fault in history.deaths(run)}
        if kinds <= AGENT_LOSSES:
            launcher, = history.launchers[run]
            began, ended = history.endings(run)
            # After one rank's error mpirun kills the slower ones, with no profiler too. So ranks
            # must leave together, or the profiler would decide which are killed.
            yield len(ended) >= (1 if launcher["own_status"] else launcher["nodes"]) \
                and launcher["status"] == launcher["own_status"], f"{launcher}"
            spread = history.elapsed(min(ended, default=0), max(ended, default=0))
            yield kinds or spread < SECOND / 2, f"{run}: ranks left MPI_Finalize {spread} ns apart"
            # The library's own share is within the half second.
            took = history.elapsed(max(began, default=0), max(ended, default=0))
            yield took < (10.5 if kinds else 3) * SECOND, f"{run}: MPI_Finalize took {took} ns"
            # With no profiler at all, mpirun stays two seconds after a rank's error.
            stayed = history.elapsed(max(ended, default=0), launcher["ended"])
            yield stayed < 4 * SECOND, f"{run}: the job outlived its ranks by {stayed} ns"
            saved = [one.state for one in history.finals[run, "world"].values()].count("saved")
            whole = saved == history.lengths(run)[run, "world"]
            yield not kinds or whole or "stopped" in launcher["err"], \
                f"no word of the loss: {launcher}"


def a_crash_loses_only_the_end(history):
    for key in history.calls:
        for fault in history.deaths(key[0]):
            finals, launcher = history.finals[key], history.launchers[key[0]][0]
            unsaved = next(generation for generation in range(len(finals) + 1)
                           if generation not in finals or finals[generation].state != "saved")
            triggered = history.triggered_at(key, unsaved)
            if fault["kind"] in AGENT_LOSSES:
                lost = history.elapsed(triggered, fault["began"]) if triggered else 0
                yield lost < SECOND, f"{key}: the last {lost} ns before {fault['kind']} are lost"
            else:
                # All ranks have entered a call that one has left.
                entered = history.lengths(key[0])[key]
                yield unsaved >= entered, f"{key}: {unsaved} of {entered} outlived {fault['kind']}"
                took = history.elapsed(fault["applied"], launcher["ended"])
                yield launcher["status"] != 0 and took < 10 * SECOND, f"{took} ns: {launcher}"
            for got in history.events["barriers"]:
                if got["run"] == key[0] and got.get("audit"):
                    yield '"state":"open"' not in got["out"], f"it is over, but {got['out']}"


def no_healthy_rank_is_accused(history):
    """By a run's note, a generation's reason, or the word that recording has stopped."""
    for run in {run for run, _ in history.calls}:
        faults = history.deaths(run)
        struck = {node for fault in faults for node in fault["nodes"]}
        reasons = {answer.record["reason"] for answer in history.answers
                   if answer.key[0] == run and answer.state != "saved"}
        reasons |= {row["note"] or "" for got in history.events["runs"] for row in rows(got)
                    if row["run"] == run}
        reasons |= {line for line in history.launchers[run][0]["err"].splitlines()
                    if line.startswith("lastin: recording")}
        for reason in reasons:
            named = accused(re.sub(r"rank \d+'s host", "", reason).replace("rank", "node"))
            # Ends that cannot be put in order are all listed, and the true one must be there.
            unordered = reason.endswith("too close together to tell which was first")
            yield named & struck if unordered else named <= struck, \
                f"{run}: after {faults}: {reason}"
