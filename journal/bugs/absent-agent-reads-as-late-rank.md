# `status` took an absent agent for a late rank

Fixed. Found by a model testing 4885796.

**How it showed.** While an agent was stopped, the model was said to wait for its healthy rank.

**Cause.** All ranks below a child that had sent no rows counted as missing.

**Fix.** A rank is missing by its own agent's word. A silent host's ranks count only while the others stand still inside a call.

**Test.** `Recovery.OnlyALateRankIsWaitedForWhileAnAgentIsAway` in `tests/agent/recovery_test.cpp`.
