# `LD_PRELOAD` in the command was missed, or changed where it was no variable

Fixed. Found by a model testing 4885796.

**How it showed.** With Hydra's `--genv LD_PRELOAD tool.so` nothing was recorded. A program's own argument `LD_PRELOAD=x` gained lastin's library.

**Cause.** Only the spelling with one dash was known, and any other word with that text was taken for an assignment.

**Fix.** An assignment counts after an option that sets variables, after `env`, or in a shell's `-c` (`src/job/launch/launcher_options.h`).

**Test.** `test_a_tool_preloaded_on_the_launchers_command_line` and `test_the_program_gets_its_arguments_as_they_were_given`.

A program that itself takes `-x LD_PRELOAD=x` was [mended later](programs-envlist-is-rewritten.md).
