# brief-stop-reads-as-a-slow-link

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Node 2 is stopped for 8 ms as a message from another host comes. The cause is that message.

**Cause.** Only within a host is such a message `unknown` (`src/inband/sender_check.cpp`). It is what [short-pauses-put-on-messages](short-pauses-put-on-messages.md) left.

**Fix.** `epoll_wait` fails with `EINTR` after any stop, however brief, so lastin's thread notes that. The root asks the receiver of a briefly slow message from another host whether it had such a stop. Judging it as the message is read would race with that thread. Calling all such messages `unknown` would lose the slow links.

**Cost.** One more question for each such cause, on the C API only. A reader that only lost its core is not seen.

**Test.** `BlamesNoLinkForABriefStopOfTheReader` in `tests/inband/sender_check_test.cpp`.
