# `LD_PRELOAD` in the command was missed, or changed where it was no variable

Fixed. Found by a model testing 4885796.

**How it showed.** With Hydra's `--genv LD_PRELOAD tool.so` nothing was recorded. A program's own argument `LD_PRELOAD=x` gained lastin's library.

**Cause.** Only the spelling with one dash was known, and any other word with that text was taken for an assignment.

**Fix.** An assignment counts after an option that sets variables, after `env`, or in a shell's `-c` (`src/job/launch/launcher_options.h`).

**Test.** `test_a_tool_preloaded_on_the_launchers_command_line` and `test_the_program_gets_its_arguments_as_they_were_given`.

**Left.** Where a launcher's words end cannot be known, so a program that itself takes `-x LD_PRELOAD=x` is treated as a launcher.
[Knowing launchers by name](../alternatives/launchers_by_name.patch) was tried. It still misread a bare name after a flag with no value, and a site's own wrapper would have run unrecorded.
