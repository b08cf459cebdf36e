# rankings-block-every-request

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: twelve readers each have six requests open about a chain of 150 tiny jobs; its page asks five at once. One step of one job then takes 2 to 3 s, and not 0.01 s. The wait grows with the time of each ranking.
It failed in 3 of 3 runs; the control, with ten readers, passes.

**Cause,** as read from the code of that commit: requests that wait their turn (src/serve/api.cpp, `Api::answer`) each hold one of the 64 threads (src/serve/viewer.h:13). Those about a pattern run one at a time, so past 64 no thread is left for any other request.

**Fix.** Each kind of query has a lane with threads of its own, as many as it had places. A request that waits its turn is only an entry in that lane's queue.

**Test.** `HttpServer.AnswersInOneLaneWhileManyWaitInAnother`.
