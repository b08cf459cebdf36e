# regress-turns-of-all-put-on-a-late-rank

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** A sub-cycle made 50 turns for 20 on all ranks, and in the same steps one rank lost 6 ms after it. That rank was charged both.

**Cause.** `charge_extra_turns` took the generation's margin as proof that the last rank had turned alone, though its known delay explained the margin.

**Fix.** `who_turned` in `src/steps/chain_loops.cpp` decides. A loop whose links lie on several ranks is that of all. Otherwise it is the last rank's if that rank's lead has grown by half of the loss, beyond its own usual lead and its known delays. If that hangs on whether a delay before the loop was waited out, the cause is `unknown`.

**Cost.** A rank's own further turns still read as those of all if a halo exchange after them hides its lead.

**Test.** `FurtherTurnsOfAllAreNotThoseOfARankThatIsLateBesides` in `tests/agent/step_shapes_test.cpp`, and `FurtherTurns` in `tests/steps/step_judge_test.cpp`.
