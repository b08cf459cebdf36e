# profile-cuts-a-hosts-ranks

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** With 22 ranks dealt out to two hosts in turn, the first host's list ends at 18 and lacks rank 20.

**Cause.** `profile_text` in `src/query/profile.cpp` formats it with `{:.24}`.

**Test.** `test_a_hosts_list_of_ranks_is_not_cut_in_silence` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
