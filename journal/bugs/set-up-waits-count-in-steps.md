# set-up-waits-count-in-steps

Fixed. Found by a model testing 352d29d.

**How it showed.** The window in which the set-up ended counted in proportion. MITgcm's atmosphere waited 108 ms where its timer gave 79.

**Fix.** The ops that the next window lacks are taken out first. It then read 75 ms.

**Test.** `RankTimes.LeaveOutTheWaitsOfTheSetUp`.
