/* For LD_PRELOAD: indirect functions that resolve to a wrapper, or to null where the library has
 * none. With -DASK the resolvers ask the loader; without, they know caller.c's answers. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

int PMPI_Barrier(void) __attribute__((weak));
static int wrapper(void) { return PMPI_Barrier() + 1; }

#ifdef ASK
static void* barrier(void) { return dlsym(RTLD_NEXT, "PMPI_Barrier") ? wrapper : NULL; }
static void* allreduce(void) { return dlsym(RTLD_NEXT, "PMPI_Allreduce_c"); }
#else
static void* barrier(void) { return wrapper; }
static void* allreduce(void) { return NULL; }
#endif

int MPI_Barrier(void) __attribute__((ifunc("barrier")));
int MPI_Allreduce_c(void) __attribute__((ifunc("allreduce")));
