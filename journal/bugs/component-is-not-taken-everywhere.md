# component-is-not-taken-everywhere

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** `watch` and `runs --run PATTERN` refused `--component`, `export --by rank --component` kept all ranks, and a pending step's advice led to the default run and component.

**Cause.** The first two did not define the flags, and the export took only the steps from them.

**Fix.** Both take the flags for steps, and the export keeps the component's ranks. `watch` cannot tell a wrong name from one that is not found yet, so it says so once, goes on watching for hangs, and fails at the end.
The advice says to keep the flags.

**Test.** `test_the_slower_component_is_named_everywhere` in `tests/e2e/test_mpi_components.py`.
