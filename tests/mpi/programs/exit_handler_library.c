/* A tool that wants the exit status, and asks for it before main. It leaves that in a buffer. */
#include <stdio.h>
#include <stdlib.h>

static void save(int status, void* unused) { fprintf(fopen("status", "a"), "%d\n", status); }

__attribute__((constructor)) static void begin(void) { on_exit(save, NULL); }
