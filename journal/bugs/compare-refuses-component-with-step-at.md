# compare-refuses-component-with-step-at

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. `compare --component ocn --step-at cfl_check`, where a larger component calls that routine too. It exits 2 and says that the run has no component of that name, even for two windows of one run. `list` takes the same flags.
It failed in 3 of 3 runs; the control, the larger component, passes.

**Cause,** as read from the code of that commit: src/cli/compare.cpp:55 forgets the component for the second run, and src/query/commands/compare/counterpart.cpp:66 does not look for it again if the steps were named.

**Fix.** `counterpart` gets the reader's choice, and cuts the matching component's steps by it.

**Test.** `test_compare_takes_the_smaller_component_with_step_at` in `tests/e2e/test_components.py`.
