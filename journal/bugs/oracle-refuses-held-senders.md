# oracle-refuses-held-senders

Fixed, in the test. Found by a model that ran `RandomGraph` on more seeds than CI does.

**How it showed.** Seeds 128, 281 and 392 failed with "sent no such message", after some 21,000 generations.

**Cause.** In each, nothing holds a quick op back from a slow one that takes its mail, until 8 MiB are unclaimed. The chain then rightly leads to the op that asked for the mail, which the oracle did not know.

**Fix.** The oracle takes such a link if that op truly takes the sender's mail, and truly lags by so many messages.

**Test.** `RunawaySender` in `tests/sim/property_test.cpp`.
