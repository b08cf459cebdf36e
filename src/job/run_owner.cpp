#include "job/run_owner.h"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "job/environment.h"

namespace lastin {
namespace {

std::string first_that_is_set(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const std::string value = variable(name); !value.empty())
      return value.substr(0, kMaxNameBytes);
  }
  return {};
}

// Its number, if it is not listed.
std::string local_user_name(uid_t user) {
  std::string name = std::to_string(user);
  FILE* const list = std::fopen("/etc/passwd", "re");
  if (list == nullptr) return name;
  std::array<char, 1024> texts{};
  passwd entry{};
  for (passwd* read = nullptr; fgetpwent_r(list, &entry, texts.data(), texts.size(), &read) == 0;) {
    if (entry.pw_uid != user) continue;
    name = entry.pw_name;
    break;
  }
  std::fclose(list);
  return name.substr(0, kMaxNameBytes);
}

}  // namespace

RunOwner find_run_owner() {
  const std::string user = first_that_is_set({"SLURM_JOB_USER", "USER", "LOGNAME"});
  // Flux can run inside a job of another system.
  return {user.empty() ? local_user_name(getuid()) : user,
          first_that_is_set({"FLUX_JOB_ID", "SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"})};
}

}  // namespace lastin
