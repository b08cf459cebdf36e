# roll-call-writes-through-a-link

Fixed. Found by a model reading 535f446.

**How it showed.** In a folder that others can write, the roll call could be led to append to, or remove, a file of the user's.

**Cause.** It checked its folder by name and then used that name again, followed links in it, and removed whatever was there.

**Fix.** The folder is opened once. It and each file must be the user's, and no link of either kind. Only the roll's own names are removed.
A first version also refused a folder that others could write, and so every mount with fixed modes, as a model testing it found.

**Test.** `WritesThroughNothingThatWasLeftInItsPlace` and `RemovesOnlyItsOwnFiles` in `tests/roll_call/`.
