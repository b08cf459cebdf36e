# In a pipeline, a saved chain can end in a dropped generation

Open. Found by a model testing 1593be0.

**How it showed.** A record's chain goes on in an earlier generation's record. If the writer's buffer was full for
that one, the links are gone.

**Cause.** The recorder avoids naming a generation that it dropped itself, but never learns of those that the writer
drops, later and on another thread.

**Not tried,** for lack of time. Dropping such a record too would drop every later one of a pipeline. The writer
would have to tell the recorder, which would then fold the next chain.
