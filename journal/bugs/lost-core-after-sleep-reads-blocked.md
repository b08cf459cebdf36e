# lost-core-after-sleep-reads-blocked

Fixed. It was a limit in the manual.

**How it showed.** A rank slept and then lost its core within one stretch. Both read as `blocked`, unless the wait for the core was nine tenths.

**Fix.** What the kernel's count shows to have been spent in the run queue is a loss of its own, from a millisecond and a tenth up. That count was read already.

**Test.** `ASleepAndAWaitForACoreAreTwoLosses` in `tests/timeline/lane_writer_test.cpp`.
