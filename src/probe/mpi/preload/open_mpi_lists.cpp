// Open MPI's mpirun gives ranks on other hosts only the variables on its lists, which a user or a
// centre may fill from several files. A value from the environment would replace theirs. This
// library is loaded into mpirun too, so it adds lastin's variables once mpirun has read those: in
// version 4 to the list that counts, and in version 5 to the programs as they are launched.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

#include "job/launchers.h"
#include "probe/mpi/preload/replaced_function.h"

namespace {

constexpr int kOpalError = -1;

// Each is a list with colons, so a value that the user gave is kept, after lastin's. The entries
// end with a null, and they and their array are from malloc.
void pass_on(const char* name, char*** entries) {
  const char* const own = std::getenv(name);
  if (own == nullptr) return;
  const std::size_t length = std::strlen(name);
  const char* given = "";
  std::size_t count = 0;
  std::size_t place = SIZE_MAX;
  for (; *entries != nullptr && (*entries)[count] != nullptr; ++count) {
    const char* const entry = (*entries)[count];
    if (std::strncmp(entry, name, length) != 0 || entry[length] != '=') continue;
    given = entry + length + 1;
    place = count;
  }
  if (std::strcmp(given, own) == 0) return;
  // NOLINTBEGIN(*-no-malloc)
  auto* const longer = static_cast<char**>(std::realloc(*entries, (count + 2) * sizeof(char*)));
  if (longer == nullptr) return;
  *entries = longer;
  longer[count] = longer[count + 1] = nullptr;
  char* entry = nullptr;
  if (asprintf(&entry, "%s=%s%s%s", name, own, *given != 0 ? ":" : "", given) < 0) return;
  std::free(std::exchange(longer[std::min(place, count)], entry));
  // NOLINTEND(*-no-malloc)
}

// `lastin mpi` names them, with commas.
void add_own(char*** entries) {
  const char* const asked = std::getenv(lastin::kPassOnVariable);
  char* const names = asked != nullptr ? strdup(asked) : nullptr;
  for (char* rest = names; rest != nullptr;) pass_on(strsep(&rest, ","), entries);
  std::free(names);
}

// pmix_app_t, which the PMIx standard fixes.
struct PmixApp {
  char* command;
  char** words;
  char** variables;
  char* folder;
  int processes;
  void* infos;
  std::size_t info_count;
};

// The two differ only after the programs.
template <class StandIn, class... Rest>
struct PmixSpawn {
  static int call(const void* infos, std::size_t info_count, PmixApp* programs, std::size_t count,
                  Rest... rest) {
    for (PmixApp& program : std::span(programs, count)) add_own(&program.variables);
    return lastin::mpi::ReplacedFunction<StandIn>::original()(infos, info_count, programs, count,
                                                              rest...);
  }
};
struct BlockingSpawn : PmixSpawn<BlockingSpawn, char*> {
  static constexpr const char* kName = "PMIx_Spawn";
};
struct NonBlockingSpawn : PmixSpawn<NonBlockingSpawn, void*, void*> {
  static constexpr const char* kName = "PMIx_Spawn_nb";
};

// Version 5's mpirun is one of PRRTE's programs.
[[gnu::constructor]] void amend_prrte_launches() {
  using lastin::mpi::LoadedObject;
  if (!LoadedObject::find([](const LoadedObject& object) { return object.defines("prte_init"); }))
    return;
  lastin::mpi::ReplacedFunction<BlockingSpawn>::replace({"libpmix"});
  lastin::mpi::ReplacedFunction<NonBlockingSpawn>::replace({"libpmix"});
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
