# polled-mail-is-not-read

Fixed. Found by a model testing 1593be0.

## How it showed

A program that polled `Event::triggered()` took 60 ms a step for 5.5.

## Cause

Listening was left to the program's thread, which never came to wait.

## Fix

After the first poll that fails, the node always has a listener.

## Test

`ThatPollsForAMessageSoonHasIt` in `tests/runtime/own_thread_test.cpp`.

## Cost

Such a program pays a wake-up for each message.

## Tried

The test first held only the quickest third of its rounds, and passed without the fix: every second round was quick.
