# slow-link-reads-as-slow-rank

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a host with two ranks has a slow interface for most of the run. With more ranks to a host, by the code all but one of those that are charged read like this.
`top --by rank` says "always slow, on average: a pause on rank 2, +15.1 ms a run", though that rank was never paused and works for 5.0 ms. In one job with two slow hosts, `top --by host` put 15 ms a run on an op of 5 ms.
It showed in 3 of 3 runs of the script, which tries up to five jobs, and in over half of all jobs. `control` gives that host one rank.

**Cause,** as read from the code of that commit: src/query/commands/top/top_costs.cpp:162-181 and 203-205 describe a sum of many causes by the op with most excess, however little, and never by a message. src/query/commands/top/top_links.cpp:301-304 mends only the rank that had the worst message.

**Fix.** For `top --by rank`, slow messages are summed for each rank that is charged, and not only for each pair of hosts.

**Test.** `TopLinks.EachRankOfASlowHostIsChargedForMessagesAndNotForItsWork`.
