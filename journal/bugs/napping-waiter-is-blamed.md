# napping-waiter-is-blamed

Fixed, but for part of its second form. Found by a model that checked histories at 5d82d853. 359bbbf8 has it too.

**How it showed.** Both forms need a library whose waits nap, as Open MPI 5's do with `threads_pthreads_yield_strategy` set to `nanosleep`. With waits that spin or yield, the late rank was named.
- A rank is late between `MPI_Iallreduce` and `MPI_Wait`, and so passes the result on late. The rank that waited for it was named as paused, in 30 of 30 delays of each of five jobs.
- The late rank makes over 8,192 entries between its send and the waiter's waking. The waiter was named in 18 of 68 delays with naps of 1 ms, and 5 of 120 with 100 us.

**Cause,** as read from the code. A mark counts only preemptions as turns, so hundreds of naps are one loss at one go. `Walker::on_absences` then prefers the waiter's own pause to the peer whose op covers the wait.
In the second form, `LaneHistory::find_posts` stops at `kMostSearched` without saying that it may have missed the send.

**Not tried.** Counting voluntary switches in the mark would tell naps from a pause. That changes every cause in a sleeping wait, and no time was left to have it tested.
A third form, after an agent's outage, is that of [new-agent-saves-a-slow-step-with-no-cause](new-agent-saves-a-slow-step-with-no-cause.md).

**Fix.** A waiter that only slept, and woke within a tenth of its wait after a peer's work had ended, has waited for that peer.

**Left.** The second form is mended only where one op of the late rank covers the wait.

**Test.** `test_a_rank_that_naps_while_it_waits_is_not_taken_for_paused` in `tests/e2e/test_uneven_work.py`, on real processes. It has the first form.
