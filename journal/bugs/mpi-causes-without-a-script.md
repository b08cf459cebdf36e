# mpi-causes-without-a-script

A list of bugs, found by a model testing 1593be0. Each now has a file of its own.

Fixed: [a chain leaves a lagging rank](chain-leaves-a-lagging-rank.md), [a rare op has no state](rare-op-has-no-state.md),
[step 1 holds lastin's start](first-step-holds-lastins-start.md), [longer solves](longer-solves-are-charged-until-usual.md),
[coupled programs](coupled-programs-held-against-each-other.md), [ops in PETSc](library-op-has-no-line-of-the-program.md),
[a late agent](late-agent-loses-arrivals.md), and [a queued rank reads blocked](queued-rank-reads-blocked.md).

Taken up later: [work between polls](work-between-polls-is-waiting.md), [an early delay's stack](early-delay-has-later-stack.md), and
[bare collectives](bare-collectives-are-dropped.md).

A record whose walk is held up is dropped with that reason, and not saved without its cause (`ColumnRecorder::hand_over`). In 280 simulated jobs, over half
with faults, all 34,303 held-up generations were named.

Not worked on, and still among the limits in docs/mpi.md: ranks that are off their cores alike, a sleep and a lost core in one stretch, a full queue whose
receiver is late for two reasons, and walks that are out of time. The first, third and fourth read `unknown`. StarPU was not tried again.

Measured again, with no change made: with two collectors stopped, killed or restarted, eight commands gave status 3 within 1.6 s. A rank that was slow by
200 small pieces a step was charged 3 to 19% more than the run lost, on a loaded machine.
