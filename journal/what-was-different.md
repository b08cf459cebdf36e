# What was different between two runs

Two identical runs differed by 180%, and `compare` did not say why. A model made these choices.

## Who reads the settings

| Option | Why not, or why |
| --- | --- |
| Each rank, in `MPI_Init` | Thousands read the same files at once, on the job's critical path |
| The launcher | It sees neither the ranks' libraries nor their binding, and may be absent |
| **The agent, from `/proc`, with its first window of totals** | Once for each program on a host. It also sees libraries that were loaded after `MPI_Init`, and a binding that the program set itself. |

A rank only copies the first words of `MPI_Get_library_version` into its segment. The first agent saves each distinct piece once, so like hosts share one.
`/proc` has the variables that a process started with, so one that it sets itself is missed.

## Which variables

A prefix alone is not safe. Open MPI's launcher passes a key in `OMPI_MCA_orte_precondition_transports`, and `OMPI_MCA_mca_base_env_list` can hold any variable with its value.
Others differ in every run, and would bury the real differences. So Open MPI's are listed by framework, and a name with a word such as `KEY` or `UUID` is never taken.

## Chance

Pauses are the `relay` row of each side's path. The rest is held against the larger of the two runs' spreads: the scaled median absolute deviation of up to 256 steps, without their pauses.
The standard error of the mean was rejected, since steps of one night are not independent, and with 10,000 of them any two runs would differ.
