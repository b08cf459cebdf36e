# ranks-steps-exceed-its-list

Fixed. Found by a model using lastin on FESOM2.

**How it showed.** A rank was "the cause of 150 of 150 steps", and its list had 76.

**Cause.** The count takes in steps in which it cost time, also where that is in every step alike and so is no step's cause. The list has only the steps whose records name it.

**Fix.** A row has both counts (`named_steps`), and the viewer shows the second where the list is shorter.

**Tests.** `ARankingTellsHowManyStepsNameARankThatIsLateInAll` in `tests/query/step_numbers_test.cpp`, and `test_a_ranking_says_how_long_a_ranks_list_of_steps_is`.
