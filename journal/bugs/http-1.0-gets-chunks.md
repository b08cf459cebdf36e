# http-1.0-gets-chunks

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An export that is asked for by HTTP/1.0 comes in chunks, which such a client takes for part of the file.

**Cause.** Streamed answers do not look at the request's version.

**Test.** `test_a_client_of_http_1_0_gets_no_chunks` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
