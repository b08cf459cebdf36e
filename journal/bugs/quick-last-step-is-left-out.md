# quick-last-step-is-left-out

Fixed. Found by a model that ran OpenFOAM.

**How it showed.** The last of 100 steps needed fewer iterations than usual, just after a slow spell. It read `pending`, though the job had ended normally.

**Cause.** A last step with fewer generations than usual and under a quarter of the usual length is taken for what follows the loop. The usual length was still that of the spell.

**Fix.** The median of the last three steps counts instead, if it is shorter.

**Test.** `WithAShortSolveIsKeptJustAfterASlowSpell` in `tests/agent/last_step_test.cpp`.
