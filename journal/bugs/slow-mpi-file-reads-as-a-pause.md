# slow-mpi-file-reads-as-a-pause

Fixed in its words. Found by a model that ran miniWeather.

**How it showed.** A rank slept for 600 ms in `MPI_File_open`. `why` said that it was paused or short of a core, and `top` gave "a pause".

**Cause.** Time off the core in a collective call is of the kind `relay`, whichever call that is.

**Fix.** Where the call is MPI-IO's, both say so.

**Left.** The kind is still `relay`, and the file has no name, as for all MPI-IO.

**Test.** `ASleepInACallOfMpiIoIsNoPause` in `tests/query/cause_words_test.cpp`.
