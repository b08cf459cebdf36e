# viewer-leads-nowhere

Fixed. Found by a model using lastin on FESOM2 and OpenFOAM.

**How it showed.** 7 of 11 links in a report's column of delays said "not in this report". "Step before" on step 1 was an error page. Pages scrolled sideways at 768 px.

**Cause.** The report held the steps of the ops that cost most, and the table lists the ops that took longest. The button took 0 for every barrier's first. Bars, headings and names had no narrow layout.

**Fix.** The report holds the steps of the table's first 16 rows, and a figure without an answer is no link. The button asks for the first step. Below 1,000 px bars go and names wrap.

**Tests.** Three in `tests/e2e/test_viewer_model.py`: `test_each_delay_in_a_reports_table_of_ops_leads_somewhere`, `test_the_first_step_has_none_before_it` and `test_every_view_fits_and_tells_names_apart`.
