# `status` said `running` of a root that had missed two heartbeats

**Shown by** `test_a_paused_node_is_named_and_then_blamed[udp-root]` under ThreadSanitizer, while the hypervisor stalled cores for up to 217 ms at a time. An answer of `running` came 2.2 s after the pause.

**Cause,** inferred from those times: a root is silent after 1.2 s. A call that looked just before then, and took a second to end, left no time for another within the two that are promised.

**Fix.** When the last heartbeat is 0.8 to 1.2 s old, `status` waits for the rest and looks again. So a call has 1.2 s to end where it had 0.8. A longer stall still breaks the promise.

**Test.** `Reader.DoesNotCallARootRunningThatIsAboutToBeSilent`. The fault test is unchanged.
