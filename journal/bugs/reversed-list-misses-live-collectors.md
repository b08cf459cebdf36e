# With the list in another order, dead collectors hide live ones

Fixed. Found by a model testing 1593be0.

**How it showed.** 9 of 50 runs saved nothing, with two of their three collectors up.

**Cause.** A caller learned an address's slot only by asking it, and asked only the slots that it used.

**Fix.** When an address that has never answered fails, the channel asks the other such addresses for their slots.

**Test.** `test_dead_collectors_hide_no_live_ones_from_a_list_in_another_order` in
`tests/e2e/test_store_evidence.py`.

Its first form passed without the fix, with one dead collector of six. With three dead, every live one is hidden.

**Cost.** Up to five tries a second at each dead address.
