# gain-takes-in-others-time

Fixed. Found by a model testing 352d29d.

**How it showed.** A slow rank that the atmosphere hid was promised 0.97 s where mending gave under 0.03, since another ocean rank had one delay of a second.
Behind a coupler, a model was promised 0.32 s where mending gave 0.13: the coupler's own time was in it.

**Fix.** A rank's gain leaves out the long delays of its component's other ranks. The wait for a component with no loop of its own stays whoever is mended.

**Test.** `CoupledJob.GivesASlowRankNoPartOfAnothersLongDelay`, and `ComponentGains`.
