# death-in-a-cut-names-a-survivor

Fixed. Found by a model testing a commit after 535f446.

**How it showed.** Node 3 died while its host was cut off for 5 s. Afterwards the other hosts' nodes were told that node 2, a survivor, was gone with its launcher.

**Cause.** The exit notices were lost in the cut. The news between launchers came later, but held only a sentence, and was not passed on to the nodes.

**Fix.** That news carries the reason, and a launcher that knows of no failure itself sends it to the nodes.

**Test.** `test_a_death_whose_notices_are_lost_is_told_by_the_other_launchers` in `tests/e2e/test_node_faults.py`.
