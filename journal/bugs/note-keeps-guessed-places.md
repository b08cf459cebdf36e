# A launcher's note put copies on one host

Fixed. Found by a model testing f195e2d.

**How it showed.** A job could not reach its collectors, its launcher could, and their list was in another order. After `recover`, some barriers' copies shared a host.

**Cause.** Such a writer guesses the places. `recover` mends the guess only for logs that the store lacks, and the note had named them all.

**Fix.** The launcher mends it in the same way. That alone did not help: with the list in another order, each collector's first answer is an error, and the
question was given up then, by `recover` too. Both now ask until all have answered.

**Test.** `Evidence.LogsThatALaunchersNoteNamesAreOnThreeHosts`, and `test_a_cut_off_job_with_a_shuffled_list_is_recovered_onto_three_hosts`.

**Cost.** With over three collectors and records left in a file, the note takes one more question, of 0.3 s at most.
