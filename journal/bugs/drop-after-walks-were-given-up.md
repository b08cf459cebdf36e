# An agent crashed when it dropped generations after giving up its walks

**How it showed.** `AgentFuzz.DamageIsSurvived/4` ended with SIGSEGV, once a change of the baselines' message had moved its damage.

**Cause.** `ColumnRecorder::give_up_walks` took all batches away, but left the last one marked as open. The next drop or row was written to a batch that was not there.

**Fix.** Giving up also seals.

**Test.** That one.
