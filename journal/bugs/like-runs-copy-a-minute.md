# Comparing a run with its past copied a minute of stretches

**How it showed.** Under ThreadSanitizer, `test_the_delayed_rank_is_named` found generations dropped, since the agent had fallen ever further behind. It was never released.

**Cause.** Routine stretches stay in the rank's ring, and a look at a window merges them with the notable ones into new memory. Each late run looked at its rank's last minute, and the test has 170 delays a second.
In the release build the agent took 0.63 s there, against 0.41 in 0.4.0. That test keeps a sanitized agent about 3 s behind in either version, and it skips ahead from 4.

**Fix.** The look copies only the work of the op in question. The agent takes 0.51 s, and under ThreadSanitizer as long as 0.4.0's.

**Tests.** That one, unchanged, and `SteadyLane.CopiesNoStretchThatItsCallerDoesNotWant`.

**Still marginal.** `test_successors_number_persistent_and_remade_collectives_alike` takes 23 to 33 s under ThreadSanitizer, against 13 to 18 in 0.4.0, and took 68 s in a whole run. Each of its three waits may take 60.
Working out odds only for the claims that have come did not clearly shorten it. The rest of the difference is not traced.
