// What the programs that fill a store share: a new run, its collectors and its shipper.
#pragma once

#include <thread>

#include "job/address_table.h"
#include "store/reader/store.h"
#include "store/writer/shipper.h"

namespace lastin::bench {

class FilledRun {
 public:
  // The run in `config` gets an id and a start, and the store gives the collectors and their key.
  FilledRun(const StoreAddress& store, ShipperConfig config)
      : recording_(store,
                   std::filesystem::read_symlink("/proc/self/exe").replace_filename("lastin")) {
    const RunInfo fresh = new_run(config.run.name);
    config.run.id = fresh.id;
    config.run.started_unix_ns = fresh.started_unix_ns;
    config.collectors = recording_.collectors();
    config.key = recording_.key();
    config.spool_dir = ".";
    recording_.begin(config.run);
    shipper_ = start_shipper(std::move(config));
  }

  Shipper& shipper() { return *shipper_; }

 private:
  Recording recording_;
  std::unique_ptr<Shipper> shipper_;
};

// Collectors keep up with a real run, but not with one that is filled in flat out. Call it for the
// newest run, while they are still there.
inline void wait_for_summaries(const StoreAddress& store) {
  const std::unique_ptr<Reader> reader = open_store(store);
  for (const Progress& barrier : reader->barriers(reader->find_run("").info.id).whole()) {
    const std::uint64_t blocks = Block::holding(barrier.end, 1).index;
    while (blocks > 0 && reader->summaries(barrier.log, {1, blocks - 1}, 1).empty())
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

}  // namespace lastin::bench
