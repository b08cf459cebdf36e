# report-of-component-has-all-ranks

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. `report --component atm` holds the whole job's load balance, efficiency and table of ranks: 75%, where `profile --summary --component atm` and `serve` with `component=atm` say 100%.
It failed in 3 of 3 runs; the control, without `--component`, passes.

**Cause,** as read from the code of that commit: src/serve/report.cpp:79 and 95 pass no ranks to `profile_summary` and `profile`; src/cli/report.cpp:26 does not hand the component on.

**Fix.** The report gets the component's ranks, from the function that `profile` uses.

**Test.** `test_the_report_of_a_component_has_that_components_profile` in `tests/e2e/test_components.py`.
