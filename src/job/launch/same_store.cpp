#include "job/launch/same_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "job/launch/aside.h"
#include "os/small_file.h"
#include "store/log/job_folder.h"

namespace lastin {

void check_same_store(Parties& hosts, const std::filesystem::path& given, RunId run) {
  // For a shared file system to show what another host has made.
  static constexpr std::chrono::seconds kShowsWithin{5};
  const Deadline deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  const std::filesystem::path folder = JobFolder::of(given, run).dir;
  const std::string first = hosts.broadcast(absolute(given), deadline);
  const auto look = [&] {
    if (await_file(folder, kShowsWithin)) return std::string();
    return fmt::format(
        "host {}'s --store, {}, is another folder than host 0's, {}; give all one that they share",
        hosts.self().index, given.string(), first);
  };
  // A file system that hangs shows no mistake, and stops no job.
  const Entries complaints = hosts.gather(
      first == absolute(given) ? "" : work_aside(given, kPatienceAtStart, look).value_or(""),
      deadline);
  const auto odd =
      std::ranges::find_if(complaints, [](const auto& entry) { return !entry.second.empty(); });
  const std::string refusal = hosts.broadcast(odd != complaints.end() ? odd->second : "",
                                              deadline + std::chrono::seconds(2));
  if (refusal.empty()) return;
  if (std::error_code ignored; hosts.self().index == 0) remove_all(folder, ignored);
  throw BadInput(refusal);
}

}  // namespace lastin
