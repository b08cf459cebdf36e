# one-skip-splits-the-run

Fixed. Found by a model testing the fix of [marked-steps-follow-early-diagnostics](marked-steps-follow-early-diagnostics.md), which had caused it.

**How it showed.** One marked step without a sum on `world` moved the rest to `step2`, so `top` lacked a delay before it.

**Cause.** The steps left their barrier at its first skip.

**Fix.** They leave it after three skips in a short while.

**Test.** `OutlastEarlyChecksOnTheWorld`, now that [each step names its barrier](../steps-from-facts.md).
