# `recover` called a full store the wrong one

Fixed. Found by `test_recover_does_not_confirm_the_one_copy_for_which_there_is_room`, which failed now and then.

**How it showed.** On a full disk, `recover` sometimes exited with 2 and asked for another `--store`, in place of 3.

**Cause.** After a failure the writer sends a write with no entries, which a full disk takes. That reply wiped the slot's error,
and a delivery that ended with no errors was taken for one into the wrong store.

**Fix.** An error stays until the slot acknowledges a parcel. A store is the wrong one only if it surely ends before the file's first entry.

**Test.** `Evidence.AFullStoreIsNotCalledTheWrongOneHoweverLongItsDisksTakeToFail`.
