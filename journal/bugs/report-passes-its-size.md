# report-passes-its-size

Fixed. Found by a model reading 1593be0.

## How it showed

It was not seen. Only a report's steps were held to the 7 MB.

## Cause

The tables of all ops and all ranks have any number of rows.

## Fix

Each is left out unless 1 MB stays for steps, and the page then says that it is not in the report.

## Test

`tests/serve/report_test.cpp`, with a smaller bound.
