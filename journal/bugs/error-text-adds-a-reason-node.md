# error-text-adds-a-reason-node

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An op of node 1 throws "no data; node 2 failed: to send it". `reason_nodes` then has node 2 as well.

**Cause.** The nodes are parsed from the reason's words (`src/record/reason.cpp`), and not stored.

**Fix.** A sentence that would be misread ends in "(lastin names only node 1)", and the reader goes by that. Storing the nodes would have changed the format of drops, closed logs and notes. Escaping would have changed the program's words.

**Cost.** Sentences in stores of earlier releases are read as before.

**Test.** `TakesNoNodeFromAProgramsOwnWords` in `tests/net/failure_reason_test.cpp`.
