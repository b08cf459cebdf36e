# many-requests-hide-the-cause

Fixed. Found by a model testing f195e2d.

**How it showed.** `MPI_Waitall` had 900 requests. A delay of the peer whose requests came last was `unknown`, on the waiter.

**Cause.** The agent kept only the first 256 different peers and tags that a call awaited.

**Fix.** Past that, messages are known only by their peers, and past 256 of those by their communicator's ranks, as for a wildcard. Keeping all would cost memory
in every kept call, and a search of the peer's calls for each.

**Test.** `test_a_wait_for_hundreds_of_requests_leads_to_the_late_rank` in `tests/e2e/test_mpi_uneven_models.py`, and `AWaitForThousandsOfPeersIsForTheirWholeGroup`.

**Later.** In such a wait, another message to the waiter could be followed in the awaited one's place. The search is still by wildcards, but what it finds must be in the
exact list, which calls that await the same share (`src/agent/timelines/awaited_messages.h`).
