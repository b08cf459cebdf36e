# Repairs that lost rows which were whole

Fixed. Found by a model reading the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| All three disks lost their first page, and a repair left an empty store that `verify` passed. | SQLite could not open them, so all rows were to come from the peers. | The rows are read from a copy with a new first page. If still no run is left, `verify` fails. | `test_disks_that_have_all_lost_their_first_page_are_repaired` and the next |
| A job's repair was killed between its two renames. | The next one did not read `.old-*`. | It first renames that file back, if its draft is there too. | `JobDamage.ARepairThatWasKilledBetweenItsRenamesLosesNothing` |
