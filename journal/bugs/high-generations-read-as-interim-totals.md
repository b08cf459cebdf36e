# A barrier's high generations were taken for interim totals

**How it showed.** Five of the twelve seeds of `store_sim` failed: records were not saved, and collectors never caught up. It was never released.

**Cause.** Interim totals travel as entries from 2^62 up, and were told by that number alone. A barrier may begin at any generation, and a quarter of the simulator's begin just there.

**Fix.** Only entries and reads of a log of totals can be interim.

**Test.** `store_sim`, unchanged.
