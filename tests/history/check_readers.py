"""Checks of what readers may be told, and when. Each yields (held, what it would mean if not)."""

import statistics

from .history import DOWN, FINAL, SECOND, clock, rows, usual_around, usual_before

# A full disk is felt only once a file must grow.
SHOWN_AS = dict.fromkeys(DOWN, {"down"}) | {"frozen": {"slow"}, "full": {"failing", "up"}}


def name(read):
    return f"{read.get('how', read['event'])} of {read.get('key', read.get('run'))} " \
           f"from {read.get('first')} {clock(read['began'])}"


def final_is_never_lost(history):
    for answer in history.answers:
        if answer.state == "pending":
            yield answer.generation >= history.final_before(answer.key, answer.began), \
                f"{answer} is pending, after it was final"
    for read in history.events["read"]:
        end = history.final_before(read["key"], read["began"])
        if read["status"] == 2:
            yield end == 0, f"{name(read)}: unknown, after it had records: {read['err']}"
        elif read["status"] == 0 and read["last"] is None:
            yield read["first"] + len(read["answers"]) >= end, \
                f"{name(read)} stops after {len(read['answers'])}, though {end} were final"
    keys = list(history.finals)
    for got in history.events["barriers"] + history.events["runs"]:
        counts = {(row["run"], row.get("barrier")): row["saved"] + row["dropped"]
                  for row in rows(got)}
        known = {}
        for run, barrier in keys:
            if got["event"] == "runs" or run == got["run"]:
                key = run, barrier if got["event"] == "barriers" else None
                known[key] = known.get(key, 0) + history.final_before((run, barrier), got["began"])
        if got["status"] in (0, 2):
            yield all(counts.get(key, 0) >= end for key, end in known.items()), \
                f"{name(got)} counts {counts}, though {known} were final"


def in_order_with_no_gap(history):
    for read in history.events["read"]:
        got = [answer.generation for answer in read["answers"]]
        whole = read["status"] == 0 and read["last"] is not None
        end = read["last"] + 1 if whole else read["first"] + len(got)
        yield got == list(range(read["first"], end)), f"{name(read)} gave {got}"
        if read["status"] == 0 and got:
            yield read["out"].endswith("}\n"), f"{name(read)} ends in {read['out'][-20:]!r}"
        if read["how"] == "follow" and read["status"] == 0:
            # It ends by itself only with the run.
            run = read["run"]
            done = history.lengths(run).get(read["key"], 0) if history.ended_well(run) else 0
            yield read["first"] + len(got) >= done, f"{name(read)} ended before the run"
            yield all(answer.state in FINAL for answer in read["answers"]), \
                f"{name(read)} did not wait for a pending generation"


def one_fault_costs_no_answer(history):
    for read in history.events["read"] + history.events["barriers"] + history.events["runs"]:
        allowed = [0, 2, None] + [3] * (len(history.impaired(read["began"], read["ended"])) > 1)
        yield read["status"] in allowed, f"{name(read)}: status {read['status']}: {read['err']}"


def one_fault_slows_no_read(history):
    """A shared machine has no p99 to speak of, so this takes the median and the worst."""
    reads = [(read, history.elapsed(read["began"], read["ended"]),
              len(history.impaired(read["began"], read["ended"])))
             for read in history.events["read"] if read["how"] in ("why", "http_why")]
    # A command takes many times as long as a request.
    calm = {how: [(read["began"], ns) for read, ns, faults in reads
                  if read["how"] == how and not faults] for how in ("why", "http_why")}
    for fault in history.collector_faults:
        during = [(read, ns) for read, ns, faults in reads if faults == 1
                  and fault["began"] < read["ended"] and read["began"] < fault["undoing"]]
        if min(len(during), sum(map(len, calm.values()))) >= 10:
            more = [ns - usual_around(read["began"], calm[read["how"]], 10) for read, ns in during]
            yield statistics.median(more) < SECOND / 10 \
                and max(ns for _, ns in during) < 2 * SECOND, \
                f"reads took {sorted(more)} ns more during {fault}"
            more = [ns - before_ns for read, ns in during
                    if (before_ns := usual_before(read["began"], calm[read["how"]], 10))]
            if len(more) >= 10:
                yield statistics.median(more) < SECOND / 2, \
                    f"reads took {sorted(more)} ns more than before {fault}"


def saved_means_two_copies(history):
    for began, ended in history.outages(DOWN | {"cut_writers"}):
        for key, generations in history.triggers.items():
            later = [generation for generation, seen in generations.items()
                     if max(node["ready"][0] for node in seen.values()) > began]
            if later:
                yield history.final_before(key, ended) <= min(later), \
                    f"{key} {min(later)} became final while two collectors were away"


def too_few_means_unsure(history):
    for began, ended in history.outages():
        for read in history.events["read"]:
            if began < read["began"] and read["ended"] < ended:
                yield all(answer.state != "pending" for answer in read["answers"]), \
                    f"{name(read)} says pending while two collectors are away"


def unsure_within_two_seconds(history):
    for read in history.events["read"] + history.events["barriers"] + history.events["runs"]:
        away = any(began < read["ended"] and read["began"] < ended
                   for began, ended in history.outages())
        if read["status"] == 3 and read.get("how") != "follow" and away:
            # A collector that fails under the read starts the two seconds anew.
            began = max([read["began"]] + [fault["applied"] for fault in history.collector_faults
                                           if fault["applied"] < read["ended"]])
            took = history.elapsed(began, read["ended"])
            yield took < 2 * SECOND, f"{name(read)}: status 3 took {took} ns"


def saved_within_a_second(history):
    for read in history.events["read"]:
        missing = [a.generation for a in read["answers"] if a.state == "pending"][:1]
        if read["status"] in (0, 2) and read["how"] != "follow":
            open_ended = read["last"] is None or read["status"] == 2
            missing += [read["first"] + len(read["answers"])] * open_ended
        for generation in missing:
            time = read["began"]
            triggered = history.triggered_at(read["key"], generation)
            if triggered is None:
                continue
            good = history.links_good_from(read["run"], time)
            for since in [triggered] + [good] * (triggered < good < time):
                # After an outage, the backlog comes first.
                if not history.disturbed(read["run"], since, time) \
                        and len(history.impaired(since - SECOND, time)) < 2:
                    waited = history.elapsed(since, time)
                    yield waited < SECOND, f"{name(read)}: {generation} is unsaved for {waited} ns"
                    break


def all_is_there_in_the_end(history):
    audits = {read["key"]: read for read in history.events["read"] if read["how"] == "audit"}
    for key, read in audits.items():
        yield read["status"] == 0, f"{name(read)}: status {read['status']}: {read['err']}"
        final = sum(answer.state in FINAL for answer in read["answers"])
        # An MPI launcher ends all ranks with the first. a_crash_loses_only_the_end judges that.
        root_died = any(0 in fault["nodes"] or history.is_mpi(key[0])
                        for fault in history.deaths(key[0]))
        # A root that has waited half a second at the run's end has its file written.
        finishing, _ = history.endings(key[0])
        root_died &= not any(history.elapsed(max(finishing), fault["began"]) > SECOND / 2
                             for fault in history.deaths(key[0])
                             if finishing and not history.is_mpi(key[0]))
        triggered = history.lengths(key[0]).get(key, 0)
        yield root_died or final >= triggered > 0, f"{key}: {final} final of {triggered}"
    for run, launchers in history.launchers.items():
        reports = [launcher for launcher in launchers if not history.is_mpi(run)]
        for counts in (row for launcher in reports for row in rows(launcher)):
            states = [answer.state for key, read in audits.items() if key[0] == run
                      for answer in read["answers"]]
            yield counts["saved"] + counts["dropped"] + counts["undelivered"] == len(states) \
                and counts["saved"] <= states.count("saved"), f"{run} reported {counts}"


def three_copies_again(history):
    for got in history.events["mended"]:
        yield got["status"] == 0 and all(row["copies"] == 3 and row["ok"] for row in rows(got)), \
            f"verify {clock(got['ended'])} is still not content: {got['out']} {got['err']}"
    for got in history.events["verify"]:
        yield "different" not in got["out"], f"replicas disagree: {got['out']}"


def status_shows_a_lost_collector(history):
    for fault in history.collector_faults:
        # A sick disk shows only once it has been written to.
        since = fault["applied"] + history.slack \
            + (fault["kind"] not in DOWN) * history.slowness * SECOND
        for got in history.events["status"] if fault["kind"] in SHOWN_AS else []:
            if since < got["began"] and got["ended"] < fault["undoing"] - history.slack:
                states = [row["state"] for row in rows(got) if row["kind"] == "collector"]
                yield all(states[i] in SHOWN_AS[fault["kind"]] for i in fault["collectors"]), \
                    f"{name(got)} says {states} during {fault}"


def repair_keeps_the_damaged_file(history):
    """Under whatever name, at each kill and at the end."""
    for seen in history.events["files"]:
        yield seen["damaged"] in seen["inodes"].values(), f"the damaged file is gone: {seen}"


def records_are_spread(history):
    for got in history.events["status"]:
        held = [row.get("barriers", 0) for row in rows(got) if row["kind"] == "collector"]
        if got.get("audit") and len(held) > 3:
            yield min(held) > sum(held) / len(held) / 2, f"collectors hold {held} barriers"


def deleted_stays_deleted(history):
    for deleted in history.events["delete"]:
        yield (deleted["status"] == 0) != deleted["recording"], f"delete: {deleted}"
        for got in history.events["runs"] if deleted["status"] == 0 else []:
            if got["began"] > deleted["ended"] + history.slack:
                yield all(row["run"] != deleted["run"] for row in rows(got)), \
                    f"{name(got)} shows {deleted['run']}, which was deleted"


def strangers_get_nothing(history):
    for got in history.events["stranger"]:
        yield got["status"] == 2 and not got["out"], f"a wrong key: {got}"
    for got in history.events["runs"] if history.events["stranger"] else []:
        yield "stranger" not in got["out"], "a run was recorded with a wrong key"
