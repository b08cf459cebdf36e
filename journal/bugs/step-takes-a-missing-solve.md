# step-takes-a-missing-solve

Fixed. Found by the generated jobs of `tests/less_evidence`, on their first runs.

**How it showed.** Each step ends with a solve on a communicator of its own. If that one's records were undelivered for over 2 s, or dropped, a step was saved without its solve and the next with two.

**Cause.** Its calls were taken to be absent once the facts were 2 s further, and dropped ones were passed over.

**Fix.** A step waits while that barrier lacks generations that the facts have counted. Steps beside its dropped generations are dropped.

**Cost.** None.

**Test.** `undelivered/steps` (seed 21) and `full-buffer/steps` (seed 5) of `tests/less_evidence`.
