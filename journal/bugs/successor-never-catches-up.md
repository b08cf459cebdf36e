# successor-never-catches-up

Fixed. Found by the gate, twice, under ThreadSanitizer.

**How it showed.** A program made a persistent collective and a communicator 2,700 times a second. After its root's agent was killed, nothing was saved for a minute.

**A wrong guess.** Reviews of the waiting communicators were blamed by reading, and paced. The test then passed six times alone, and failed in the next gate.
Stopping the agents for 2 s before the kill showed it at once, and `perf` put only 5% in reviews.

**Cause.** The other host had forgotten some persistent collectives that the root replayed. Only a timeout gave those up. Until then they held up their communicator,
and each later row searched them all (30% of the samples). Checkpoints, which write down every waiting communicator, took 17% more, and both grew with the backlog.

**Fix.** A persistent collective is given up as any other communicator is, once a later one's rows have come. Checkpoints are paced as reviews are. The two were measured only together.

**Test.** `test_successors_number_persistent_and_remade_collectives_alike`, which shows it only on a loaded machine. The simulator has no persistent collectives.
