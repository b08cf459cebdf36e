# peers-not-asked-past-a-bound

Fixed. Found by a model that read the code's bounds.

**How it showed.** In a first step of 200 ops of 10 ms, 7 ms more in a short op was no cause. A delay of all nodes was charged to one, if 256 lesser delays
followed it before a seldom barrier asked.

**Cause.** Only a record's 128 longest first runs were held against peers, and their searches used up those of its causes. A peer kept only its latest long runs.

**Fix.** First runs are asked about in rounds of 128 until the peers' time is up, and each round and the causes have their own searches. `LongRuns` evicts the run with least
excess for its age, and knows how large and how late those were, so a peer says that it was quick only if it can tell.

**Test.** `AreAskedAboutAFirstRunHoweverManyOthersAreLonger` and `AnswerForARunThatManyLesserDelaysFollowed` in `tests/sim/peers_test.cpp`. The searches have none: they need over 256 nodes.

**Cost.** Up to nine questions for each millisecond of a path of first runs, as shorter paths had before. A pass over 256 runs for each run that lost a millisecond.
