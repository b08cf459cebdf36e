# `delete --run NAME` took the wrong run while the list was in doubt

Fixed. Found by a model testing 535f446.

**How it showed.** The newer of two namesakes was in a folder that could not be read, and the older was deleted.

**Cause.** Namesakes were counted in a list whose doubt was ignored.

**Fix.** With a doubt, a bare name gives status 3 and the `NAME@ID` to use.

**Test.** `test_a_name_deletes_nothing_while_a_namesake_may_be_hidden`.

**Cost.** None.
