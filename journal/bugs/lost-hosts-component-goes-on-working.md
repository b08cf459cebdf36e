# lost-hosts-component-goes-on-working

Fixed. Found by a model testing 535f446.

**How it showed.** One member of an ensemble lost its host after 3.5 s, and the others ran 10 s more. `profile --by component` gave it 12.5 s of work and a gain, like the living ones, with no remark.

**Cause.** `src/query/costs/coupling.cpp` scales each rank's totals up to the whole period, since a live run's latest window is not stored yet. Nothing limits that.

**Fix.** A rank's totals are scaled up only if they lack no more than a window beside the best covered rank's. Otherwise they stand as they are, and no component has a gain.

**Cost.** The other members of an ensemble have no gain either, since the lost one may have gone on unseen.

**Test.** `LostHost.HasNoWorkAfterItsLastTotals` in `tests/query/agent_faults_test.cpp`.
