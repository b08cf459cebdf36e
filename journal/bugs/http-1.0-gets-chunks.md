# http-1.0-gets-chunks

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An export that is asked for by HTTP/1.0 comes in chunks, which such a client takes for part of the file.

**Cause.** Streamed answers do not look at the request's version.

**Fix.** Such a client gets the bare stream, which ends with the connection. A stream that fails ends with a reset.

**Test.** `HttpServer.StreamsWithoutChunksToAClientOfVersion1Point0`.
