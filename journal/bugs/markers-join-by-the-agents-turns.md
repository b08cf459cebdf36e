# Whether ranks shared a count of steps depended on the agents' turns

**How it showed.** With bursts at another phase, a simulated program whose ranks take turns to mark 50 steps each showed 70 of its 120 steps.

**Cause.** New markers were held for 320 ms from when they were heard, and then for a roll call. Meanwhile the earlier markers could finish a step that reached over all the new ones'.

**Fix.** The wait counts from the marks' own time, a step that reaches over new markers waits up to 2 s for them, and a count is continued from the last mark before the new ones.

**Test.** `MarkedSteps.APartOfTheWorldMayTakeOverTheCount` now starts at eight phases of a period.
