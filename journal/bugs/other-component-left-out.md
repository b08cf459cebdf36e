# other-component-left-out

Fixed. Found by a model testing 4885796.

**How it showed.** The profile lacked the component that set the pace, the balance read 100% for 47%, and gains ignored it.

**Fix.** See [components-and-gains.md](../components-and-gains.md).

**Test.** `tests/query/coupled_test.cpp`.
