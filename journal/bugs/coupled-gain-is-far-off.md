# coupled-gain-is-far-off

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In 25 simulated jobs of models that run side by side, one rank's gain and one component's are off by over a fifth, and by over 2% of the run.

**Cause.** Of three components in a ring of messages, one waits for all of the next one's work only because that waited for the slowest. `src/query/costs/slack.cpp` took the two to run in sequence.
A new kind of generated model showed a second cause. Where two pairs in sequence run side by side, a first round of gains was to tell who is on the job's path, and it put the quicker pair there too.

**Fix.** Two components that both did a turn's work before their first wait do not run in sequence (`src/query/costs/head_start.h`). Who is on the job's path comes from following the waits until they lead to nobody new.

**Wrong guesses.** A head start was first counted in generations, which a collective before the wait fooled. Then a turn was taken to lie between any two waits, which a wait for a third component cut short.
In 2 of 100 models in pairs, the pairs are within 0.5% of each other, and gains of nearly nothing read up to 7% of the run.

**Cost.** With three or more components, and only if it could change a gain, each one's steps and first 16,384 generations are read.

**Test.** `CoupledGains.AreWhatMendingGives` in `tests/query/coupled_test.cpp`, which now allows no miss. It has none in 100 seeds of models side by side, where it had 10.
