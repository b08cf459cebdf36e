# lossy-receiver-charges-healthy-sender

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: host n1 loses 8% of the larger packets that come to it, and three healthy hosts each send it a message in every step.
`why` says "The slow end is n4", and `top --by host` charges n4 with seconds. In one run it had 10.5 s and n1 none, with "The slow messages share host n4: check its network interface".
It showed in every run (4 of 4), in 10 to 20 steps. `control` throttles the same way into n1 in place of dropping.

**Cause,** as read from the code of that commit: src/agent/links/link_verdict.cpp:176-203 acquits a host if any other message reached it quickly at about that time, as most do under loss. The sender is then the only suspect, even on one retransmission.

**Fix.** Quick messages acquit a host only if three runs between the same hosts were slow. One long delay looks the same whether the sender was cut off or the receiver lost a packet, so it names the pair.

**Test.** `SlowLink.QuickMessagesDoNotAcquitAHostThatMayLosePackets`.
