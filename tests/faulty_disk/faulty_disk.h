// Stands between a process and the calls by which SQLite and the repair reach their files.
//
// Preloaded, it makes a disk slow or frozen: the file that $FAULTY_DISK names holds the number of
// calls to allow each second, which may be 0, and is read again at each call. Nothing is cached, so
// this disk is harsher than a real one of that speed. Linked, it lets a test set the hook.
#pragma once

#include <sys/types.h>

// Called before each call. It gives the errno to fail with, or 0 to go ahead.
extern int (*faulty_disk_hook)();
// The same, before that and for reads alone, if it is set.
extern int (*faulty_read_hook)(int file, off_t at);
