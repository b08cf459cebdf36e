/* For LD_AUDIT: the loader asks where each binding should lead. */
#define _GNU_SOURCE
#include <link.h>
#include <string.h>

static int (*real)(void);
static int wrapper(void) { return real() + 1; }

unsigned la_version(unsigned version) { return version; }

unsigned la_objopen(struct link_map* map, Lmid_t space, uintptr_t* cookie) {
  return LA_FLG_BINDTO | LA_FLG_BINDFROM;
}

uintptr_t la_symbind64(Elf64_Sym* symbol, unsigned index, uintptr_t* from, uintptr_t* to,
                       unsigned* flags, const char* name) {
  if (strcmp(name, "MPI_Barrier") != 0) return symbol->st_value;
  real = (int (*)(void))symbol->st_value;
  return (uintptr_t)wrapper;
}
