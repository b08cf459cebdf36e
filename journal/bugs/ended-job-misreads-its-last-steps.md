# ended-job-misreads-its-last-steps

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In 3 of about 390 jobs that got SIGTERM. A guessed step read as whole and usual, though the job ended in its output, the run's first. And with `--step-at` on a halo, a step after the last collective got another rank's delay, and `top` charged an op five times too much.

**Cause.** No earlier step shows that output follows. For the other two, as read from the code: the generation that holds the true cause never triggered, and `--step-at` takes any cause of about the right size from the generations that a step overlaps.

**Partly fixed.** A step that lies after the last collective takes only a cause that the chain shows to lie in it, which ends the other two. The first is left: a job that ends in its first output has made the same calls as one that ends in its next step's work.

**Test.** `test_sigterm_changes_nothing_in_the_steps_before_it` in `tests/e2e/known/test_final.py`, which is expected to fail.
