#include "store/reader/job_repair.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "net/small_file.h"
#include "net/sodium.h"
#include "store/collector/collector.h"
#include "store/reader/catalogue.h"
#include "store/reader/replicas.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

void fill_from_copies(const fs::path& file, Channel& channel, RunId run, Slot slot) {
  const Catalogue catalogue = read_catalogue(channel, run, kShortWait);
  const RunFacts& facts = catalogue.runs.at(run);
  Identity self{kFormatVersion, slot, kReplicas};
  for (const auto& [id, quorum] : catalogue.logs) {
    for (const Quorum::Copy& copy : quorum.copies()) {
      if (copy.state.slot == slot) self.host = copy.state.host;
    }
  }
  checked(Fd(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)).get(),
          file.c_str());
  AppendDisk disk(file, Disk::Access::write);
  Collector collector(disk, self, Incarnation{}, channel.now());
  const auto store = [&](Request write) { collector.serve({&write, 1}, channel.now()); };
  store(Write{{facts}});
  for (const auto& [id, quorum] : catalogue.logs) {
    store(Write{{}, {{quorum.log()}}});
    for (Generation from = quorum.log().info.first; from < quorum.top();) {
      std::vector<Entry> entries = fetch(channel, quorum.log(), from, quorum.top());
      from = entries.back().end();
      store(Write{{}, {{quorum.log(), std::move(entries)}}});
    }
  }
  while (collector.has_maintenance()) collector.maintain(SocketChannel::steady_now);
}

}  // namespace

void rebuild_job_disk(const StoreFolder& store, RunId run, Slot slot) {
  const JobFolder job = JobFolder::of(store.dir, run);
  if (job.is_running()) {
    throw BadInput(fmt::format("{} is still being recorded into, and mended by its collectors",
                               job.dir.string()));
  }
  const fs::path file = job.disk(slot);
  const std::string mark = fmt::format("{:08x}", random_value<unsigned>());
  const fs::path draft = fs::path(file) += ".draft-" + mark;
  try {
    StoreChannel channel(store);
    fill_from_copies(draft, channel, run, slot);
  } catch (const std::exception&) {
    unlink(draft.c_str());
    throw;
  }
  if (fs::exists(file)) fs::rename(file, fs::path(file) += ".old-" + mark);
  fs::rename(draft, file);
  sync_names(file);
}

}  // namespace lastin
