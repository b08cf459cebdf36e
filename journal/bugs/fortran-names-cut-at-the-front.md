# fortran-names-cut-at-the-front

Fixed. Found by a model using lastin on FESOM2.

**How it showed.** Ops read `ce_ale_pressure_bv_module::compute_neutral_slope`, and tables `...dv_tra to g_comm::exchange_nod3d_begin)`.

**Cause.** A function kept its last 48 bytes, and a table's cell its last columns, since a path's end says most.

**Fix.** Both drop modules first. A function then loses its end, and a cell whole names from its middle.

**Tests.** `LoseAModuleOrTheirEndButNeverTheirFront` in `tests/op_names/op_names_test.cpp`, and the test of `last_columns` in `tests/query/components_test.cpp`.
