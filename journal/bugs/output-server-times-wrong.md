# output-server-times-wrong

Fixed. Found by a model testing 4885796.

**How it showed.** A write of 90 ms "took 44 ms and usually takes 5", since a cause holds only the part that delayed its step.

**Fix.** Where the chain's link is longer, the sentence gives that length, and the part that delayed the step.

**Test.** `tests/query/cause_words_test.cpp`.
