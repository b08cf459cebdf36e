# Step numbers that seemed to shift under random faults

No fault of recovery. A model traced it.

**How it showed.** A checker of MPI jobs under random faults found step 2 in the model's step 1, step 3 in its step 2, and so on, in two jobs.

**Cause.** The numbers were not shifted but doubled, and one of those jobs did the same with no fault at all. Each step makes two sums in a row on a communicator of most ranks, and then one on the world.
On a crowded machine the two lay 1.5 ms apart, and only turns under 0.5 ms are taken for a solver's. So lastin read each sum as a step of the larger component, and the world's as their coupling.

Every step said so in its `number_doubt`, which named the right call, and `--step-at` gave the right numbers. The manual allows that. The checker excused only doubts about estimates, so it was the one at fault.

**Not changed.** A rule that takes a few close turns with long work between for one step would mend this guess. It would also misread a fast component that waits long for a slow one.
