# Watchdogs in a noisy job

**Problem.** On 64 noisy machines each rank's watchdog woke 17 times a second, for 90 us each. Together they took twice the agents' time. A model measured that; the causes below come from reading the code, and from counting alarms in virtual time.

| Why a thread of ours woke | Change |
| --- | --- |
| One rank's delay made every waiting rank's alarm ring, unless that call had waited long in one of its last four runs. | Each long wait spares the call its alarm for 32 more runs, if those are 1 ms or more apart. |
| An op was overdue 2.5 ms past the lesser of its last two runs, however widely it varies. | Or past four median deviations, up to a quarter of its length. |
| Only ops with a habit heeded the budget for looks. | An overdraft makes all ops overdue later, by up to 16 ms, so the largest losses keep their samples. The budget fell from 0.05% to 0.02%. |
| After a late sleep, an op was looked at every 3 ms for 128 runs. | Not for a sleep within its spread, nor while the budget is overdrawn. |
| Samples of ops that are on time woke the watchdog nine times a second. | The rank collects them itself, if its ops are due within 128 ms. |
| The agent's thread for stopped ranks woke twice for each alarm of any rank. | After 100 fruitless pauses of 1 ms, they last 160 ms, but for three a second. |

## Counts

From `tests/watch/deadline_test.cpp`.

| Alarms that rang | Before | Now |
| --- | --- | --- |
| In 2,000 waits, of which one in ten takes 20 ms | 139 | 1 |
| In 135 healthy runs of an op of 40 to 52 ms | 48 | 1 |
| In 100 s in which one op in ten is up to 12 ms late | 2,863 | 479, of which 200 were saved up |

Every delay of 25 ms rang in both.

**Wrong guesses.** At first one long wait spared a call its alarm for 30 s. With ops of 2.4 ms that doubled the system calls, to save one look.
The agent gave looks back only for a delay of half its op. With the budget now binding on all ops, sleeps of 12 ms in an op of 20 lost their stacks after 35 of them.
So it gives them back for any rank's own delay of 8 ms or more.

## On real ranks

All that gained nothing on a model whose ops take 5 to 6 ms, and one in ten up to 20 ms more. On 24 ranks of an idle machine the watchdogs woke 1,110 to 1,177 times a second before, and 1,110 to 1,119 after.
Those delays are real, so the agent paid for every look. But a look every 3 ms takes 2% of a delay, from the rank that all others wait for.
So there is a second budget, for all looks. Past it, a delay that has a sample gets the next only 20 ms later.
On three ranks of a busy machine, in two runs each, the watchdogs then woke 74 and 87 times a second, against 316 and 300 at c366399d. That was not repeated on 24.

The spread could at first be as long as the op, and came on top of the patience. A look that lost its core counted as up to 1 ms. On a loaded machine with only the signal,
delays of 20 ms in an op of 50 then had a stack in 2 to 5 of 8 steps. The spread now stops at a quarter, the larger of the two counts, and a look costs 0.16 ms at most.
Which of the three did the harm is not known, since it did not recur.

## Set aside

- **A quantile for the spread.** A delay in every fifth run would then count as usual. The median does not move.
- **Waiters' alarms drawing on the budget.** Frequent real delays would then raise everybody's patience past their own length.
- **No alarm in any call.** That takes two system calls for each, 1.5% at 4,400 exchanges a second, where a waiter's needless look costs the job almost nothing. So such a rank still wakes once for each wait over 4 to 6 ms.
- **A hook in the library's progress loop,** which would push the alarm back while a rank spins. It is private to Open MPI. Not built.
- **Pushing the alarm every 4 ms.** A model's prototype saved 0.05%, and lost the stacks of 12 ms delays where only the signal is allowed.
