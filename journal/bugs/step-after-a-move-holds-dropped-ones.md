# step-after-a-move-holds-dropped-ones

Fixed. Found by the generated jobs of `tests/less_evidence`, at seed 5000686.

**How it showed.** The last five steps on one communicator were dropped, and the loop went on with another. The next step read 6 s for 1 s.

**Cause.** The first generation after a move is taken to begin where the last saved one ended.

**Fix.** If the generations before the move were dropped, that step's start is not known, and it reads `dropped` too.

**Test.** That seed.
