# two-slow-hosts-blame-the-hub

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two hosts have slow interfaces, here one after the other, and both exchange with one healthy host, such as a coupler's or an output server's.
Both rows read "at fault n1", with "The slow messages share host n1: check its network interface", though the saved causes, and `top --by host`, rightly charge n2 and n3.
It showed in every run (4 of 4). `control` throttles the same host twice.

**Cause,** as read from the code of that commit: src/query/commands/top/top_links.cpp:161-164 takes the one host that is an end of nine tenths of the delay without looking at whom the causes charge, and line 173 lets that override each pair's own verdict.

**Fix.** A pair's own verdict comes first. No host is shared if the causes charge others with more than it, and with a tenth of the delay.

**Test.** `TopLinks.TheHubOfTwoSlowHostsIsNotAtFault`.
