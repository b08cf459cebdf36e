# components-grouped-wrongly

Fixed. Found by a model testing 352d29d.

**How it showed.** An ensemble whose members had summed on the world while reading their input was one component. So were two models of one
executable whose roots' communicator was the busiest. A plain model with row communicators and halos was one component for each row.

**Fix.** A communicator whose meetings ended as the loops began joins nothing. One whose ranks run different code is looked at last. Groups of one
code are joined if their critical paths keep passing through each other. Times reach to the end of the slowest member's steps.

**Test.** `Ensemble`, `PlainModel` and `FindComponents` in `tests/query/`.
