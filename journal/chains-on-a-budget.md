# Chains on a budget

**Problem.** Every generation of a millisecond or more was walked, and every unusual one. At 400 sums a second the walks were half of an agent's time, and no schedule helped while they crossed hosts.
Noise bred more: at 4,000 sums over 300 slightly unusual generations a second were walked. Models measured all of this, on virtual machines.

## What the prototypes did

| Rule | Gain | What was wrong with it |
| --- | --- | --- |
| Walk 50 ordinary generations a second | 55% of the agent's time at 24 ranks | It lost every delay within its generation's usual spread. |
| Also any that is 0.25 ms over usual | 51% | In a noisy job that is most of them. |
| A margin of two spreads, and all where the spread is over 0.5 ms | Noisy: 2,268 walks to 878 | No bound in the very jobs that are dearest. |
| Budget slightly unusual ones too | Held time 1.15% to 0.91 at 4,000 sums | Their causes were missing from `top`. |

All four judged a generation by its length alone, and none weighted what it walked.

## What was built

**Evidence from the ranks.** A length cannot show a delay of 1 ms in a generation that varies by 10. But a walk can name only a run that is unusual for its op, or time off the core, and each host knows of those already.
So a row carries the longest that ended in it (`host_delays.h`). That costs a bit a row on the wire, and a look at each lane's notable stretches in a turn.
A delay that slack has hidden makes no claim, if the generation is too steady to have room for it.

**A lottery, not a ranking** (`walk_lottery.h`). Taking the largest losses of a turn is biased: the rest never count. With a bar, a claim over it is sure and one below has a chance in proportion,
so the largest still come first and each walk has a known weight. Losses claim with their square, which leaves less to chance.

**Three needs, each with its own number.** With one bar, a noisy job spent all on losses, and had no ordinary path to stand for the rest. These were worked out, not built:

| Option | Why not |
| --- | --- |
| Walk all that lost a millisecond | A barrier can have 1,000 of those a second, which is the noise that breeds cost. That was [a wrong choice](bugs/dense-delays-go-unexamined.md), and they are now all walked. |
| One bar for all losses, capped at a millisecond | Losses of half a millisecond then have a chance of a third: 224 walks a second in the noisy model. |
| Tokens that come with each turn | That is what a backlog used up ([the bug](bugs/backlog-reads-as-ordinary.md)). |
| A decaying count of claims | After a cut, the second barrier's backlog is older than the count, so all of it is walked. |

So claims are counted by the second of the run in which their generations lie. The first barrier of a backlog does not know of the others yet, so n of them get up to 1 + 1/2 + ... + 1/n budgets.

**Weights in the record.** A sample's causes count `stands_for` times in summaries, and the path's windows give up as much time. The other choice was a column of estimates in the windows,
which ranges would divide in proportion. It would have left out links, hosts and the heat map, which read causes.
Barriers draw apart, so estimates cannot be charged once among them. A culprit gets the most that any one barrier's sum comes to.

**Steps** take in what samples stand for only if two agree, and only as far as the step lost more than is explained. The samples are scaled to the known number of rows, since nine samples can as well be six.

## What it gains

Percent of the time for which some rank's core was held, by `python3 -m bench.mpi.held --ranks 3 --hosts 3 --seconds 8`, in three runs that took turns on a busy virtual machine.
The other arm is the same build with every bar at zero. No idle machine and no full host was timed for this change alone.

| Sums a second | Every chain | On the budget |
| --- | --- | --- |
| 400 | 2.71, 2.84, 2.39 | 1.54, 1.42, 1.64 |
| 400, noisy | 3.11, 2.80, 3.20 | 1.70, 2.17, 2.07 |

At 40 a second it gains nothing, since all are still walked. At 3,100 a second on a crowded machine, a third of the generations were unusual, and about 100 a second were walked.
After a cut of a minute on real processes, 291 of 292 delays were named and none read as ordinary.

**What is left.** At 28,000 sums a second on that machine, the recorder and the path's account took about 4 ms of a second, the shipper 6, and each collector 6.5, of which a third is the kernel's.
The shipper passes over each column of times six times, and each collector decodes every batch for its own summaries. Only the account's look-up for each row has gone since, which was not timed.

## Wrong guesses

- The usual part of a step's cause cannot go by samples alone. Physics that ends at a solver's call is a cause in every step and in no sample, and a delay of 20 ms read as 11.
- The search for the loop took every long generation to have a chain. Two of 120 generated models got other steps, until long rows borrowed the latest walk's length of path.
- Only a stop or a lost core seemed to need a claim. But a rank that sleeps in a call after its release is named too.
- A walk that began at a kept stretch does not know that it is late, so any gap in a path without a cause now reads as not examined.
- A generation of the usual length seemed to have no room for a delay. But where every one has a delay, each on another rank, that is the usual length. Now a delay of a quarter of a generation always claims.
- Rows' ops were rounded down by up to 6%, which did no harm while rows were brief. It hid a rank that is 1% slow, so only a solver's are still rounded so.
- A place's first samples came sooner than before, and so its usual path was known before the work between two solves was. After a restart that work read as seldom.

## Tests that were rewritten

| Test | Why |
| --- | --- |
| `AgentCost.OfASolverOnANoisyMachine` | It wanted a walk for each of 2,450 brief delays in 1.2 s. It now bounds the walks, and wants the largest named. |
| `WalksBetweenHosts.AskNobodyAboutAnOpThatOnlyLostItsCore` | It wanted a chain in every generation. |
| `ColumnRecorder.KnowsAUsualTimeThatItLearnsFromTheSmallPartsOfOneTurn` | More of a run's first 100 generations are walked, so it has 1,000. |
| `test_stretches_of_a_region_are_told_apart_through_a_models_timers` | It looks at those of the last generations that were walked. |
| `summaries_match_the_records`, a check of the fault tests | It is still exact, and multiplies a record's causes by its `stands_for`. It catches `a-sample-counts-too-seldom.patch`. |
| The sums in `healthy_ops_test.cpp` | They count a sample's causes as often as it stands for. |
