# early-coupled-output-is-not-named

Open. Found by a model while it fixed [regress-coupled-output-partly-unknown](regress-coupled-output-partly-unknown.md). 0.4.0 has it too.

**How it showed.** All ranks of an atmosphere write output early in a coupling interval, and the ocean waits 28 ms at its end. The wait is put on all of the atmosphere, which is right, but on its regular ops, as seldom run. Output that one rank writes is named.

**Cause.** The output is over before the ocean's generation begins. A second walk passes it, but it is no delay of any op, and `SeldomWork` sees only the ops within the generation. Several steps of those pass for seldom work.

**Not tried.** A second walk would have to carry the shares of what lies before its generation.

**Test.** `test_another_components_early_output_is_named` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
