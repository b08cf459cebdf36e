# only-the-waited-path-is-searched

Open. Found by a model testing 1593be0.

## How it showed

At 4,096 processes, 2 of 455 injected delays were missed when the tree waited on a relay or message that lost 1 ms.

## Cause

Only the path of `waited_on` is then searched.

## Fix

None. The barrier would have been as late without the other delay, so naming that one could be a wrong answer. No case
was found that shows otherwise.
