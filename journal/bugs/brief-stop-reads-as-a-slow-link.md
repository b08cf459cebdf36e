# brief-stop-reads-as-a-slow-link

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Node 2 is stopped for 8 ms as a message from another host comes. The cause is that message.

**Cause.** Only within a host is such a message `unknown` (`src/inband/sender_check.cpp`). It is what [short-pauses-put-on-messages](short-pauses-put-on-messages.md) left.

**Test.** `test_a_brief_stop_of_a_reader_on_another_host_is_no_slow_message` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
