# Finding what an MPI call waited for, without riding on its messages

**Problem.** In the runtime a message carries the op that sent it. Under MPI nothing may be added, so the two ends
must be paired afterwards, at 175,000 calls a second a rank.

**Options.** Neither of the first two was built.

- Tell the receiver of every send. That is a note for each message, when nearly all of them delay nobody.
- Pair them only when a walk gets there. That adds a round trip to every hop, and a rank cannot tell a call's own
  time from waiting, so calls get no typical duration.
- Count sends and receives by MPI's ordering rule, and ask the other end only about calls of 25 us or more. A delay
  that matters reaches other ranks as a long wait, and a healthy solver asks almost nothing. Chosen. The ring's entry
  is pending meanwhile, and a walk waits at it.

The same threshold applies to collectives. At first every generation linked to the rank that was last. A walk for
a barrier that triggers once in 382 allreduces of a sub-communicator would then have made 382 hops. After a short
one, the chain now stays where it is.

**What a post does not explain.** A large message moves only while both ranks are inside MPI, so a receive that was
posted early can still hold up its sender. The answer therefore also names the longest work or stop during the
request's life, and that counts if it covers half of the unexplained time. Collectives reduce the same thing up the
tree, which is how a rank stopped inside one is named.

**When a generation ends.** Ranks leave at different times, and the root's exit means nothing special. The last entry
is the one moment that the reduction knows, so time inside the collective falls to the next generation, as the way
down the runtime's tree does.

**Long paths.** Carrying the path's summary forward would need each answer to wait for the sender's own links, a
round trip for every exchange in turn. Instead each rank keeps the peaks of its own timeline, and after a wait that
stands out it sends a scout back along the links. A peak is forgotten when the rank later waits at least as long.
That errs towards no cause.

**Wrong guesses.**

- A barrier's name was sent down its tree when the root first entered it. A member that had not yet read the
  communicator's creation dropped it, and failed the run when asked. It now goes with the first results.
- A call had one typical duration. On two machines 2 ms apart, every message between them stood out against the local
  ones: 12 of 400 injected delays lost to a call, and 5 of 400 once near and far were kept apart (one run each, on a
  noisy network).
- A millisecond between two polls began a new wait. A rank that lost its core while polling then had its whole wait
  counted as work. A pause now has to outlast the polling before it.
