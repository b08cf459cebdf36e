# Many call stacks

**Problem.** A thread kept 8,192 stacks, or 131,072 return addresses, and forgot all when either was full. A model with more was unwound again at every call of every step, for 13 to 38 us each.
Larger tables alone would not have done. Stacks with one call, return address and depth lay in one list, and a model's halo routine gives thousands of those.
Only the prediction of the next op hid that, and past 14,848 ops there is none.

**Design.** Such stacks form a tree. The first word in which the present stack differs from one of them leads by its value, through a hash table, to the next to try.
Where frames vary in size, that word may be data. A second branch at each fork leads to the stacks whose next return address lies elsewhere.
Words are still read from the innermost outwards, so a coroutine's stack is never read past its end. The tables grow as needed, up to 65,536 stacks and a million words.

CPU time of a call, in ns, on one rank of a busy machine. About 30 are the library's.

| Stacks, and their depth | Before | Now |
| --- | --- | --- |
| 4,000, 4 | About 50 more than plain | 90 |
| 8,500, 4 | 17,000 to 21,000 | 86 |
| 20,000, 4 | 13,000 to 38,000 | 411 |
| 60,000, 4 | | 368 |
| 3,000, 100 | 13,000 to 38,000 | 165 |
| 8,000, 100 | | 708 |

The figures before are from an earlier review. Past 14,848 stacks the rank has no room for their ops, so each such call takes the general wrapper and searches the tree. That misses the aim of 200 ns.

## Set aside

- **A plain trie,** with a look-up for each frame. A hundred frames would take a hundred cache misses.
- **Keeping the old stacks when the tables are full.** A new phase of the program would then be unwound for as long. So there is still a cliff, at eight times the size.
