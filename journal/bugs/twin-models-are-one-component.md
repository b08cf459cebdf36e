# twin-models-are-one-component

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** Two halves of one program have communicators, names and step lengths of their own, and meet in the world once in a turn. `profile --by component` has one row for all ranks.

**Cause.** Groups that a communicator joins are one component if they run the same code (`src/steps/components.cpp`).

**Test.** `test_two_models_that_share_their_code_are_two_components` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
