# watch-repeats-a-parts-hang

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A part of a job on several hosts hung. After each kill of an agent, `status` had no hang for a second, and `watch` told of it anew.

**Cause.** As read from the code: once the agents have met anew, the first tells an empty stall before the others have found their still ranks again. `RunWatch::new_hang` then forgets the hang.

**Test.** `test_an_agents_restart_makes_no_news_of_a_parts_hang` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
