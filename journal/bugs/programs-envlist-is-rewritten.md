# programs-envlist-is-rewritten

Fixed. Found by a model testing 535f446.

**How it showed.** A program's own `--envlist`, `-x LD_PRELOAD=` or `-c` argument gained lastin's names.

**Cause.** Every word after `mpirun` was taken for the launcher's.

**Fix.** The options of `mpirun` and `srun` are read up to the program. Elsewhere an assignment counts only after a known launcher or container, in front of a program that exists, or in a script. A script was first known only by its shell's name, which missed `flock -c`, and now also by a program in it. [An earlier attempt](../alternatives/launchers_by_name.patch) lacked the second, and so missed a site's own launcher.

**Test.** `LauncherOptions` in `tests/launch/`.

**Cost.** None. A program that takes `-x LD_PRELOAD=...` and then the name of another program still looks like a launcher, which it probably is.
