# world-callback-not-recorded

Fixed for Open MPI 4 and the standard ABI. Found by a model testing the fixes to the MPI probe. 1593be0 has it too.

**How it showed.** Under Open MPI, collectives in a delete callback of an attribute of `MPI_COMM_WORLD` were no generations, and
nothing was said.

**Cause.** The recording ended in an attribute of `MPI_COMM_SELF`. Open MPI 4 deletes the world's later, past its own last meeting. Open MPI 5 never does.

**Fix.** If any rank still has an attribute on the world, the recording ends after the library's `MPI_Finalize`. The agents' own last census then
holds the ranks until all is saved. The probe for the standard ABI ends in an attribute of the world, as MPICH's does.

**Test.** `test_collectives_in_a_callback_of_the_world_are_recorded` in `tests/e2e/test_mpi_start_and_end.py`.

**Rejected.** Meeting in a callback of the world: a rank that is slow there would send to ranks that have gone.

**Cost.** In such a job an agent that hangs is killed only if it is stopped or stuck in the kernel (`test_a_stopped_agent_is_killed_though_the_world_has_an_attribute`).
It also brought [slow-world-callback-reads-incomplete](slow-world-callback-reads-incomplete.md).
