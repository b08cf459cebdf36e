# watch-names-host-dash

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a link slows a job down, and lastin cannot tell which end is at fault, as with two hosts.
The line that `watch` prints or mails is "Most of that is due to host -: (slow messages)", which names no host.
It showed in every run (4 of 4). `control` has a third host.

**Cause,** as read from the code of that commit: src/query/live/run_watch.cpp:27-29 prints the row's null `host`, and not its `hosts`.

**Fix.** The line names both ends.

**Test.** `RunWatch.NamesBothEndsOfALinkIfEitherMayBeAtFault`.
