# Damage to a run's host names goes unnoticed

Fixed. Found by a model testing 1593be0.

## How it showed

One bit was flipped in a run's `H` row. With one, two or three copies damaged, `verify` exited with 0. With
three, so did `verify --repair`, saved generations printed other bytes than before, and `top --by host` had
one row with no host. Nothing said "damaged".

## Cause

`Archive::hosts` gives nothing for a damaged row, and `answer_list` in src/store/collector/archive_answers.cpp
takes that for a run without hosts. Neither `verify` nor a collector's daily check reads the row.

## Fix

A damaged row is reported, `verify` fails, and the collector fetches it again from its peers. With no whole copy,
reading the run gives status 3.

## Test

`test_damage_to_a_runs_host_names_is_noticed` in tests/e2e/test_operating.py.
