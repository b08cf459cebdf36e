# link-shows-the-steps-whole-stall

Fixed. Found by a model using lastin on FESOM2.

**How it showed.** An op of 31 ms was tagged with a stall of 2.8 s.

**Cause.** The tag showed the cause, which is a sum over all of the step's generations.

**Fix.** It shows the link's own stalls of that kind, and then the sum: "30.0 ms of 2.8 s in all".

**Tests.** `test_a_link_shows_only_its_own_part_of_a_steps_pauses` in `tests/e2e/test_viewer_model.py`.
