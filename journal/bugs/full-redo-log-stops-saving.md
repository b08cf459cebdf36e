# A redo log with no room blocked both ways of saving

Fixed. Found by a model reading 535f446.

**How it showed.** In a test with a redo log that refuses writes, nothing more was sent, and no file for `recover` could be made. `ulimit -f` and a long outage lead there.

**Cause.** Both began by writing ahead, and only acknowledgements could shrink the log.

**Fix.** The writer goes on without the log, and writes it anew once half as much is waiting.

**Test.** `Writer.ARedoLogWithNoRoomHoldsUpNoRecordAndIsWholeAgainLater`.

**Cost.** If the agent also dies meanwhile, the collectors refuse its successor's version of those logs. What was saved stays.
