# one-hosts-loss-doubts-run-names

Fixed. Found by a model that ran the script of [the shuffled list](shuffled-list-one-host.md) again. It was a regression of [name-means-an-older-run](name-means-an-older-run.md).

**How it showed.** Six collectors ran on three hosts, and one host was away. Saving went on, but `why --run night` gave status 3. `runs --json` still gave `night` as the selector.

**Cause.** Any two absent collectors were taken as able to have saved a newer run. Two on one host are not, since saved means two hosts.

**Fix.** The doubt needs absent collectors on two hosts, where their hosts are known. While it holds, `runs` gives each selector as `NAME@ID`.

**Cost.** None.

**Test.** `Evidence.ARunsNameIsDoubtedOnlyWhileCollectorsOfTwoHostsAreAway` in `tests/store/evidence_test.cpp`.
