# An agent that was slower than its ranks saved nothing

**How it showed.** Under ThreadSanitizer, `test_successors_number_persistent_and_remade_collectives_alike` saw no further record for a minute after the first agent was killed. Agents only skipped ahead, again and again.

**Cause,** as far as the mend shows it. The test keeps such an agent's core nearly full. Once behind, it had a turn due whenever one ended, so each hop of a walk waited for an ever longer turn, and none ended before the next skip.

**Fix.** After work that has overrun the next wake, an agent with walks under way only answers messages, until none has come for 40 ms or for 320 ms at most.

**Test.** That one, unchanged. The simulator cannot show it, since its agents take no time.
