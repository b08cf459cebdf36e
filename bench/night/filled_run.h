// What the programs that fill a store share: a new run, its collectors and its shipper.
#pragma once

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

}  // namespace lastin::bench
