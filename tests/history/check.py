"""Judges a recorded history: `python3 -m tests.history.check FOLDER`. PROMISES.md says why."""

import sys

from . import check_readers, check_records, check_runs, check_solvers
from .events import load
from .history import History

CHECKS = [
    check_records.subscribers_agree,
    check_records.record_is_what_was_sent,
    check_records.nothing_is_invented,
    check_records.last_is_the_truth,
    check_records.records_are_well_formed,
    check_records.chains_are_whole,
    check_records.causes_are_their_links,
    check_records.delays_are_the_cause,
    check_records.summaries_match_the_records,
    check_records.totals_charge_only_lost_time,
    check_records.final_never_changes,
    check_readers.final_is_never_lost,
    check_readers.in_order_with_no_gap,
    check_readers.one_fault_costs_no_answer,
    check_readers.one_fault_slows_no_read,
    check_readers.saved_means_two_copies,
    check_readers.too_few_means_unsure,
    check_readers.unsure_within_two_seconds,
    check_readers.saved_within_a_second,
    check_readers.all_is_there_in_the_end,
    check_readers.three_copies_again,
    check_readers.status_shows_a_lost_collector,
    check_readers.repair_keeps_the_damaged_file,
    check_readers.records_are_spread,
    check_readers.deleted_stays_deleted,
    check_readers.strangers_get_nothing,
    check_runs.dropped_only_past_the_buffer,
    check_runs.buffer_is_bounded,
    check_runs.application_never_waits,
    check_runs.goes_on_after_bad_links,
    check_runs.exits_with_its_own_status,
    check_runs.every_node_finishes,
    check_runs.recover_is_safe_twice,
    check_runs.status_names_the_missing,
    check_runs.status_is_prompt,
    check_runs.record_blames_the_missing,
    check_runs.death_is_reported,
    check_runs.every_lost_host_is_named,
    check_runs.state_says_how_it_ended,
    check_solvers.results_keep_their_bits,
    check_solvers.last_rank_is_the_truth,
    check_solvers.generations_are_the_calls,
    check_solvers.steps_are_their_generations,
    check_solvers.delayed_ranks_are_the_cause,
    check_solvers.no_waiter_gets_a_delay,
    check_solvers.solver_never_waits,
    check_solvers.finalize_returns,
    check_solvers.a_crash_loses_only_the_end,
    check_solvers.no_healthy_rank_is_accused,
]


def judge(events, checks=CHECKS):
    """Returns, for each check's name, how many cases it had and its violations."""
    history, verdicts = History(events), {}
    for check in checks:
        cases, violations = 0, []
        for held, meaning in check(history):
            cases += 1
            violations += [] if held else [meaning]
        verdicts[check.__name__] = cases, violations
    return verdicts


def report(verdicts):
    """The violated promises come first, and the first line names them all."""
    text = f"VIOLATED {', '.join(failed(verdicts))}\n" if failed(verdicts) else ""
    for name, (cases, violations) in sorted(verdicts.items(), key=lambda one: not one[1][1]):
        if cases:
            word = "VIOLATED" if violations else "held"
            text += f"{word:8} {name}: {len(violations)} of {cases}\n"
            text += "".join(f"    {violation[:1500]}\n" for violation in violations[:3])
    return text


def failed(verdicts):
    return [name for name, (_, violations) in verdicts.items() if violations]


if __name__ == "__main__":
    result = judge(load(sys.argv[1]))
    print(report(result), end="")
    sys.exit(bool(failed(result)))
