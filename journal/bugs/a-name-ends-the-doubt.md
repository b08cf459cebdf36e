# a-name-ends-the-doubt

Fixed. Found by a model reading the search for the loop.

**How it showed.** Twelve steps of 20 long iterations and a call in `print_residual` read as 240 steps, with no `number_doubt`. With another name the doubt was there.

**Cause.** A function named like output did not only pick between two readings. In three places it also decided whether the other was named.

**Fix.** A name only picks. The doubt goes if the loop has ended between two such calls, which a solver of a fixed length never does.

**What lost.** Taking a short first run as evidence: a sub-cycle that makes the call after its first turn has one too. Times cannot tell either, since output and a step's other work lie in the same generation.

**Cost.** A model with several outputs in the seconds before its loop is taken now has that doubt, however its functions are named.

**Tests.** `ANameLikeOutputEndsNoDoubt`, `ALoopThatEndsBetweenTwoOutputsIsNoSolver` and `ShortStagesMayBeStepsToo` in `tests/agent/step_search_test.cpp`.
