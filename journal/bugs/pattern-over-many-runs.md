# A chain of jobs cost its length times the store's size

Fixed. Found by a model testing 0.4.0.

**How it showed.** `top` over a pattern took 2.7 s of CPU for 100 jobs, and was killed after 73 s for 1,000. `watch` made five file calls a second for each ended run in its store.

**Cause.** Both open a run as NAME@ID again and again, and `Reader::find_run` listed the whole store each time.

**Fix.** A reader remembers its latest sure listing. For a NAME@ID in it, it asks only about that run, and lists again if anything is wrong with it. See also [what a question may reuse](../reading-together.md).

**Test.** `ReaderGrowth.ARunThatWasListedIsFoundAloneAndAsItIsNow`.
