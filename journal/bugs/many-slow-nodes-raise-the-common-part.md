# many-slow-nodes-raise-the-common-part

Open. Found by a model running `GeneratedPeers` of `tests/sim/like_work_test.cpp` on 2,000 seeds, of which 8 fail.

**How it showed.** In the four that were read, all nodes lose 25 to 40 ms in a step of many short ops, and a third to a half of them 17 to 32 ms more. Some or all of that further time is taken for common.

**Cause.** Probably, the 12 nodes that are asked hold too many of the slow ones, and their answers do not count as divided, since all lost over half as much (`Inquiry::is_divided`, src/inband/peer_check.cpp).

**Test.** `test_the_common_part_of_a_delay_is_right_though_many_nodes_lose_more` in `tests/e2e/known/test_seeds.py`, which is expected to fail.
