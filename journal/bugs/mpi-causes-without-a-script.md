# mpi-causes-without-a-script

Open. Found by a model testing 1593be0.

## How it showed

Where ranks poll, a chain leaves the rank that lags, in about 1 HPCC stop of 45. Some of lastin's or the machine's time
is put on the program, and some real delays read `unknown`. An output step in which all ranks sleep has no `state`. A
healthy step 1 can lead `top`. A solver that triples its iterations for half the run is charged only until that is
usual. Coupled programs with the same function names and no `-g` are held against each other. An op inside PETSc has no
line of the user's.

## Fix

None was tried.
