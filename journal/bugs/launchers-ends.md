# Three faults in how `lastin run -n` starts and ends

Fixed. Found by a model testing 4885796.

**How it showed.** Host 0 exited with 0 though another host's node failed just after its own had ended. What a node had left running under `timeout` was killed at a clean end.
Hosts that started in different folders with the default `--store` were not refused.

**Cause.** The wait for the other hosts' reports passed over their news. The sweep for a failed run was made for any. Relative paths were compared.

**Fix.** The wait reads the news, a clean end kills only the nodes' own group, and absolute paths are compared.

**Test.** The last three in `tests/e2e/test_prefix.py`.

**Later.** A node that failed over 5 s after host 0's had ended showed only in its own host's status. To wait while the link is open would hang on a host that lost power.
So a launcher whose parent has ended well says each second that it is busy, and only 5 s of silence end the wait.

**No fault, by reading.** NFS should not make `check_same_store` refuse a right job: the folder has a random name, which is first looked up after it is made, and
`await_file` opens each parent anew before it looks again. No NFS was at hand to try.
