# slow-start-says-recording-stopped

Open, with no test. Found by a model testing 359bbbf8.

**How it shows.** A keeper is stopped for 12 s between the agents' meeting and the end of `MPI_Init`. All is saved, but the job ends with "recording has stopped: the agent ... died". It showed in 5 of 5 runs.

**Cause.** The rank goes on after 10 s, so the keeper's handover stays unread on its socket. At the end, the rank looks for the agent's last word only behind words of another kind.

**Undone.** 91c8560a passed over the handover too, in two lines. Its test stopped the keeper at its sixth `sendto`, and passed 14 times. In the whole gate, under ThreadSanitizer, the stop once came before the ranks had the verdict, so nothing was recorded.
The count of those calls is probably not fixed. Stopping it at the handover itself is one call too late. The fix can come back with a test that stops the keeper between the two.
