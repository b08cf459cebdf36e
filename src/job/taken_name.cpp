#include "job/taken_name.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "job/environment.h"
#include "store/log/job_folder.h"
#include "store/log/socket_channel.h"

namespace lastin {
namespace {

std::vector<RunFacts> runs_of_collectors(const std::vector<std::string>& collectors,
                                         const std::string& key) {
  SocketChannel channel(collectors, key);
  const std::vector<Slot> slots = all_slots(channel.slots());
  for (const Slot slot : slots) channel.send(slot, List{});
  const LocalTime deadline = channel.now() + 250 * kMilli;
  std::vector<RunFacts> runs;
  while (channel.now() < deadline &&
         std::ranges::any_of(slots, [&](Slot slot) { return channel.busy(slot); })) {
    for (const Outcome& outcome : channel.wait(deadline)) {
      if (outcome.reply) std::ranges::copy(outcome.reply->runs, std::back_inserter(runs));
    }
  }
  return runs;
}

std::vector<RunFacts> runs_of_jobs(const std::filesystem::path& store) {
  std::vector<RunFacts> runs;
  for (const JobFolder& job : JobFolder::all_in(store)) {
    if (const auto manifest = job.manifest()) runs.push_back(manifest->run);
  }
  return runs;
}

}  // namespace

void check_own_name(const std::string& name, const RunSettings& settings, const std::string& key) {
  std::vector<RunFacts> runs;
  try {
    runs = settings.collectors.empty() ? runs_of_jobs(settings.store)
                                       : runs_of_collectors(settings.collectors, key);
  } catch (const std::exception&) {
    return;  // A store that cannot be read stops no job. Both runs are then kept.
  }
  std::erase_if(runs, [&](const RunFacts& run) { return run.info.name != name; });
  for (const RunFacts& run : runs) {
    const auto deletes = [&](const RunFacts& word) {
      return word.info.id == run.info.id && word.deleted;
    };
    if (std::ranges::any_of(runs, deletes)) continue;
    throw BadInput(
        fmt::format("the store already has a run named {}; set another {}, or remove that one with "
                    "`lastin delete`",
                    name, kRunVariable));
  }
}

}  // namespace lastin
