# drops-at-a-move-shift-the-steps

Fixed. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** A loop went to another communicator and came back. With generations dropped at its return, the steps in between had numbers that were six too high. With drops at the move, the first saved step after them took in all their time.

**Cause.** The first stretch ended at the next saved generation, and so held the dropped turns of the return. And the first generation after a move always began where the open step ended.

**Fix.** Dropped generations that were counted after the move belong to the return. A generation after a dropped step keeps its own start.

**Cost.** The pause of a loop that comes back is read once more.

**Test.** Seeds 1046 and 1174 of `tests/less_evidence`.
