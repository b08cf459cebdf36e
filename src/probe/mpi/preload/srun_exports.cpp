// srun gives its tasks only the variables on its --export list, which `sbatch --export` fills too.
// This library is loaded into srun, so it adds lastin's to that list: also in a job's scripts, and
// never in the program's own arguments.
#include <getopt.h>
#include <strings.h>

#include <cerrno>
#include <string_view>

#include "job/launchers.h"
#include "probe/mpi/preload/loaded_object.h"

namespace lastin::mpi {
namespace {

constexpr const char* kPreloadVariable = "LD_PRELOAD";

// Then srun has a list for each program, and one environment for all.
constinit bool has_several_programs = false;  // NOLINT(*-avoid-non-const-global-variables)

// What `list` sets the variable to, without quotes.
std::string_view exported_value(const char* list, std::string_view name) {
  for (const char* item = list; *item != 0; item += std::strcspn(item, ",")) {
    item += std::strspn(item, ",\"'");
    if (!std::string_view(item).starts_with(name) || item[name.size()] != '=') continue;
    const char* const value = item + name.size() + std::strspn(item + name.size(), "=\"'");
    return {value, std::strcspn(value, ",\"'")};
  }
  return {};
}

// srun's own value of the variable will count, so it takes in the one that the user gave.
void keep_exported_value(const char* list, const char* name) {
  const std::string_view given = exported_value(list, name);
  const char* const own = std::getenv(name);
  char* both = nullptr;
  if (given.empty() || own == nullptr ||
      asprintf(&both, "%s:%.*s", own, static_cast<int>(given.size()), given.data()) < 0) {
    return;
  }
  setenv(name, both, 1);
  std::free(both);
}

bool has_item(const char* list, const char* word, auto compare) {
  for (const char* item = list; *item != 0; item += std::strspn(item, ",")) {
    const std::size_t size = std::strcspn(item, ",");
    if (size == std::strlen(word) && compare(item, word, size) == 0) return true;
    item += size;
  }
  return false;
}

// The tasks get this library, and the preloads that they would have got alone: srun's own if the
// list lets those through, and else the ones that it gives. A later list replaces an earlier one.
void choose_preloads(const char* list) {
  if (has_several_programs) return keep_exported_value(list, kPreloadVariable);
  static constinit const char* own = nullptr;  // A guard would need the C++ runtime.
  if (own == nullptr) own = std::getenv(kPreloadVariable);
  if (own == nullptr) return;
  setenv(kPreloadVariable, own, 1);
  const std::string_view all = own;
  const std::size_t name = all.rfind("liblastin-mpi.so");
  if (name == std::string_view::npos) return;
  const std::size_t begin = all.find_last_of(" :", name) + 1;
  char* const ours = strndup(own + begin, std::strcspn(own + begin, " :"));
  if (ours == nullptr) return;
  const bool lets_through =
      has_item(list, "ALL", strncasecmp) || has_item(list, kPreloadVariable, std::strncmp);
  if (!lets_through || all == ours) {
    setenv(kPreloadVariable, ours, 1);
    keep_exported_value(list, kPreloadVariable);
  }
  std::free(ours);
}

// srun reads no further than that word.
void cut_at_none(char* list) {
  for (char* item = list; *item != 0; item += std::strspn(item, ",")) {
    const std::size_t size = std::strcspn(item, ",");
    for (const char* word : {"NONE", "NIL"}) {
      if (size != std::strlen(word) || strncasecmp(item, word, size) != 0) continue;
      *(item == list ? item : item - 1) = 0;
      return;
    }
    item += size;
  }
}

// srun keeps the result for good.
char* with_own_exports(char* list) {
  const char* const asked = std::getenv(kPassOnVariable);
  if (asked == nullptr) return list;
  if (strcasecmp(list, "ALL") == 0) return choose_preloads(list), list;
  char* const read = strdup(list);
  if (read == nullptr) return list;
  cut_at_none(read);
  char* const names = strdup(asked);
  for (char* rest = names; rest != nullptr;) {
    const char* const name = strsep(&rest, ",");
    std::strcmp(name, kPreloadVariable) == 0 ? choose_preloads(read)
                                             : keep_exported_value(read, name);
  }
  std::free(names);
  char* longer = nullptr;
  if (asprintf(&longer, "%s%s%s", read, *read != 0 ? "," : "", asked) < 0) longer = list;
  std::free(read);
  return longer;
}

int next_srun_option(int count, char* const* words, const char* letters, const option* options,
                     int* index) {
  int found = -1;
  const int result = getopt_long(count, words, letters, options, &found);
  if (found < 0) return result;
  if (index != nullptr) *index = found;
  if (optarg != nullptr && std::strcmp(options[found].name, "export") == 0) {
    optarg = with_own_exports(optarg);
  }
  return result;
}

[[gnu::constructor]] void amend_srun_exports(int count, char** words) {
  if (!std::string_view(program_invocation_short_name).starts_with("srun")) return;
  for (int i = 1; i < count; ++i) has_several_programs |= std::strcmp(words[i], ":") == 0;
  for (const char* variable : {"SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"}) {
    if (char* const list = std::getenv(variable)) setenv(variable, with_own_exports(list), 1);
  }
  LoadedObject::find([](const LoadedObject& object) {
    return object.is_executable() && object.rebind([](const char* name, std::uintptr_t bound) {
      return std::strcmp(name, "getopt_long") == 0
                 ? reinterpret_cast<std::uintptr_t>(next_srun_option)
                 : bound;
    });
  });
}

}  // namespace
}  // namespace lastin::mpi
