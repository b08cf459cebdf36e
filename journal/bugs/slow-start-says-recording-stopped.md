# slow-start-says-recording-stopped

Fixed. Found by a model testing 359bbbf8.

**How it showed.** A keeper is stopped for 12 s between the agents' meeting and the end of `MPI_Init`. All is saved, but the job ended with "recording has stopped: the agent ... died". It showed in 5 of 5 runs.

**Cause.** The rank goes on after 10 s, so the keeper's handover stays unread on its socket. At the end, the rank looked for the agent's last word only behind words of another kind.

**Fix.** It passes over the handover too. Its files are not taken, so that host's ranks cannot restart their helpers, as before.

**Test.** `tests/timeline/handshake_test.cpp` leaves those words on a socket pair, with a real file in the handover. It failed without the fix.

**Failed attempt.** 91c8560a had the same fix, and a test that stopped a real keeper at its sixth `sendto`. That passed 14 times. In the whole gate, under ThreadSanitizer, the stop once came before the ranks had the verdict, so nothing was recorded, and b74199ac undid both.
The count of those calls is probably not fixed. Stopping it at the handover itself is one call too late.
