# profile-cuts-a-hosts-ranks

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** With 22 ranks dealt out to two hosts in turn, the first host's list ends at 18 and lacks rank 20.

**Cause.** `profile_text` in `src/query/commands/profile/profile.cpp` formats it with `{:.24}`.

**Fix.** It uses `nodes_cell`, like the other tables.

**Test.** `ProfileText.SaysWhereItCutsAHostsRanks`.
