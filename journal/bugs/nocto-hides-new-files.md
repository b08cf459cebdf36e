# nocto-hides-new-files

Fixed. Found by a model reading 535f446.

**How it showed.** Not seen. Under the NFS option `nocto`, opening a folder need not refresh it, so the key or a verdict could seem missing.

**Cause.** lastin relied on that to get past what the client remembers.

**Fix.** It also calls `statx` with `AT_STATX_FORCE_SYNC`, and a verdict comes by MPI too.

**Test.** None for the refresh, since there is no NFS here. The other half has that of [roll-call-splits-the-job](roll-call-splits-the-job.md).
