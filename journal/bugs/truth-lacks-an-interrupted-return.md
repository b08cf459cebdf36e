# The benchmark's truth lacked an interrupt as an op returns

**How it showed.** In one of 7,200 generations of `bench.accuracy`, on a busy machine, the truly last node was not in `last`.

**Cause.** The check was wrong. Its truth is the last clock reading inside an op's body, which only bounds the op's end from below. An interrupt after it keeps the op from returning,
and its arrival from leaving. A build that also noted the time from that reading to the runtime's ran 16,000 generations on 16 nodes, beside other work. That time exceeded 3 us for 221 of the 32,000 placed ops.
The node that was last by the truth was missing three times, and each time the node that lastin named was one of those 221:

| It was earlier by the truth, us | It returned late by | lastin's margin |
| --- | --- | --- |
| 59.3 | 133.7 | 74.4 |
| 10.0 | 21.9 | 11.3 |
| 47.4 | 67.6 | 20.0 |

So the named node was ready last, by the margin that lastin gave.

**Fix.** `replay --truth` also writes when the runtime let go of each arriving op's body, which bounds its end from above. The benchmark counts a miss apart only if the named op took over 3 us to return,
and returned after the other's noted end. It prints how many those were. The histories' check already allowed for this.

**Test.** `tests/e2e/test_replay.py` holds the two bounds against each other.
