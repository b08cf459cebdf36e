# A call is known by its whole stack

A call was known by its five innermost frames. Layered Fortran reaches MPI through more wrappers than that, so a step's check and its solver's
sums were one call, and a model of 200 steps had 800.

## Identity

Two stacks that differ only in an outer frame can be told apart only by reading that frame's return address, in every call.

| Option | Outcome |
| --- | --- |
| Eight frames for five | It mended the one program, only moved the limit, and renamed every deeper program's ops. |
| A digest of all return addresses | Not built. Their offsets do not fit an op's cache line, and reading them all at once is [unsafe on a coroutine's stack](bugs/remade-coroutine-stack-kills-job.md). |
| Eight words by a digest, and the rest one by one from a list | Chosen. The first word is always at the same offset, so the list's index took its place in the line. |

A solver's wrapper takes 217.7 instructions for 215.7, by callgrind: the test for a list. Deeper stacks were not counted.
MITgcm on eight ranks has as many rows in its profile as before, and the same output.

The first try ended a stack where a recursion came to one place for the third time. A library that recursed on its way to MPI then lost the program's
own frames, which an existing test caught. Repeated places are now only left out of the identity. A recursion that branches still has a new stack for each call, so the stack
ends there once one place has been reached in 64 ways.

## Names

Names from whole stacks would be unreadable, and would change every name that users know. So the first call to have five inner frames keeps the short name, and a
later namesake adds the innermost frames in which it differs. The price is that a name now depends on which namesake ran first.
