# A part that waited for a lost host was never told of

Fixed. Found by a model testing 44e8e77.

**How it showed.** A host froze while another part of the job went on. Its partners stood still for good, and `status` and `watch` had no hang.

**Cause.** Where only a part stood still, all other ranks were taken to go on, and a wait for one of those is no hang.

**Fix.** Such a stall now lists the ranks whose agents are silent. A wait that ends there is told, and names nobody, as in a whole job. An agent with a silent child sends its parent one message for it.

**Cost.** An idle server whose model's agents are cut off looks the same. At first that was told as sure, which a model found. The answer now says that the part may only be idle, but `watch` still tells it.

**Test.** `Hang.OfAPartThatWaitsForASilentHostIsTold` in `tests/query/hang_test.cpp`.
