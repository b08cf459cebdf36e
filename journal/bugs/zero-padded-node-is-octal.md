# zero-padded-node-is-octal

Fixed. Found by a model testing 1593be0.

## How it showed

`top --node 010` showed node 8.

## Cause

CLI11 reads a leading zero as octal.

## Fix

Options that are whole numbers drop leading zeros.

## Test

`test_a_number_with_leading_zeros_is_decimal` in `tests/e2e/test_reading.py`.
