// Open MPI 4's mpirun gives ranks on other hosts only the variables on one of two lists, which a
// user or a centre may fill from several files, and of which only one may be in use. A value from
// the environment would replace theirs. This library is loaded into mpirun too, so it adds lastin's
// variables once mpirun has read the list that counts.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "job/launchers.h"

namespace {

constexpr int kOpalError = -1;

// Each is a list with colons, so a value that the user gave is kept, after lastin's.
void pass_on(const char* name, char*** entries) {
  const char* const own = std::getenv(name);
  const auto append =
      reinterpret_cast<int (*)(char***, const char*)>(dlsym(RTLD_NEXT, "opal_argv_append_nosize"));
  if (own == nullptr || append == nullptr) return;
  const std::size_t length = std::strlen(name);
  const char* given = "";
  for (char** entry = *entries; entry != nullptr && *entry != nullptr; ++entry) {
    if (std::strncmp(*entry, name, length) == 0 && (*entry)[length] == '=') {
      given = *entry + length + 1;
    }
  }
  if (std::strcmp(given, own) == 0) return;
  char* entry = nullptr;
  if (asprintf(&entry, "%s=%s%s%s", name, own, *given != 0 ? ":" : "", given) < 0) return;
  append(entries, entry);
  std::free(entry);
}

// `lastin mpi` names them, with commas.
void add_own(char*** entries) {
  const char* const asked = std::getenv(lastin::kPassOnVariable);
  char* const names = asked != nullptr ? strdup(asked) : nullptr;
  for (char* rest = names; rest != nullptr;) pass_on(strsep(&rest, ","), entries);
  std::free(names);
}

}  // namespace

// The -x lines of the parameter files.
extern "C" __attribute__((visibility("default"))) int mca_base_var_process_env_list_from_file(
    char*** entries) {
  const auto real = reinterpret_cast<int (*)(char***)>(dlsym(RTLD_NEXT, __func__));
  const int status = real != nullptr ? real(entries) : kOpalError;
  if (status == 0 && std::getenv("OMPI_MCA_mca_base_env_list") == nullptr) add_own(entries);
  return status;
}

// mca_base_env_list.
extern "C" __attribute__((visibility("default"))) int mca_base_var_process_env_list(
    char* list, char*** entries) {
  const auto real = reinterpret_cast<int (*)(char*, char***)>(dlsym(RTLD_NEXT, __func__));
  const int status = real != nullptr ? real(list, entries) : kOpalError;
  if (status == 0) add_own(entries);
  return status;
}
