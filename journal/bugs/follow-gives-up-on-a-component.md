# follow-gives-up-on-a-component

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** `list step --follow --component atm` is started with a coupled job that marks no steps. It ends after 5 s with status 2 and "no steps of component atm were found", just before the guess is due.
Without `--component` it waits, and prints all 320.

**Cause,** as read from the code: `open_component` in `src/query/steps/components.cpp` throws `NotFound`, and `await_source` in `src/cli/list.cpp` waits beyond 5 s only for `NoStepsYet`.

**Fix.** While the run goes on, a component without steps is `NoStepsYet` too.

**Test.** `test_a_follower_waits_for_a_components_first_steps` in `tests/e2e/test_components.py`.
