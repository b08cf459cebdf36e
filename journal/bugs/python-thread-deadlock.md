# python-thread-deadlock

Fixed. Found by a model testing 1593be0.

## How it showed

An mpi4py job hung when one thread sent while another held Python's lock in a collective.

## Cause

Each wrapper took the interpreter's lock to read the Python frames of its call site.

## Fix

The frames are read from CPython's structures, without the lock. A thread's own frames cannot change while it is in C.

## Test

`test_python_is_named_without_its_lock` in `tests/e2e/test_mpi_harmless.py`. CPython 3.9 to 3.14 gave the same names by
hand. 3.8 has the layout of 3.9, and was not run.

## Cost

A later CPython, or a free-threaded one, gets native names until its layout is added.
