# late-agent-loses-arrivals

Fixed. Found by a model testing 1593be0.

## How it showed

Two ranks on two cores, at a million sums a second, had 57,586 of 3,000,000 dropped in one run of four.

## Cause

The ring of arrivals lasts 65 ms then, and the agent can wait longer for a core.

## Fix

A rank spills what its agent has not read, as it already did when making communicators, up to 524,288. Four such runs then lost none.
Thousands of brief waits between hosts dropped nothing on real processes, before or after.

## Test

`LosesNoArrivalIfItIsLateBySeveralRings` in `tests/timeline/segment_test.cpp`.

## Cost

A test for each collective, and up to 8 MB a rank while its agent is late or stopped.
