# paused-root-gives-up-on-its-peers

Fixed. Found by the gate, in the history `nodes` under AddressSanitizer.

**How it showed.** A delay of 30 ms read `unknown`. The generation before it was saved just before its root was paused, and it was saved just after.

**Cause.** The root's own pause counted against the time that its peers had to answer. It gave up as it woke, before its questions had left or the answers could come, and took all peers for silent.

**Fix.** A root whose timer is over 50 ms late waits once more.

**Test.** `LikeWork.IsAwaitedThoughTheRootStoodStillAsItAsked`.

**Wrong guesses.** Pausing the root alone does not show it in the simulator, where a question leaves at once and answers are read before timers. The test stops the peers too.
