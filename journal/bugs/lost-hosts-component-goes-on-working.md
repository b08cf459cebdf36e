# lost-hosts-component-goes-on-working

Open. Found by a model testing 535f446.

**How it showed.** One member of an ensemble lost its host after 3.5 s, and the others ran 10 s more. `profile --by component` gave it 12.5 s of work and a gain, like the living ones, with no remark.

**Cause.** `src/query/coupling.cpp` scales each rank's totals up to the whole period, since a live run's latest window is not stored yet. Nothing limits that.

**Test.** `test_a_component_works_no_longer_than_its_host_lived` in `tests/e2e/known/test_agent_faults.py`.
