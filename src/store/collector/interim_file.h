// The interim totals of a collector inside a job. Its own file only grows, so these have another,
// which is replaced whole once half of it is out of date. Newer ones keep coming, and so a failure
// here is never the collector's. One thread.
#pragma once

#include <memory>

#include "store/collector/append_disk.h"
#include "store/log/interim_entries.h"
#include "store/log/job_folder.h"

namespace lastin {

class InterimFile {
 public:
  InterimFile(JobFolder folder, Slot slot) : folder_(std::move(folder)), slot_(slot) {}
  // Leaves no file if it holds nothing.
  ~InterimFile();
  InterimFile(const InterimFile&) = delete;
  InterimFile& operator=(const InterimFile&) = delete;

  // Moves the request's interim parcels here.
  void take_from(Request& request);
  // Syncs them, unless all are ops. Call it once the rest of those requests is stored, which may be
  // what replaces them.
  void store();

  // For a reader, as Archive::interim(). Nothing if the file is missing or damaged.
  static std::vector<Entry> read(const JobFolder& folder, Slot slot, const ReadRange& range);

 private:
  void open();
  void replace(const std::vector<Row>& rows);

  JobFolder folder_;
  Slot slot_;
  std::vector<Parcel> taken_;
  std::unique_ptr<AppendDisk> disk_;
  std::map<Generation, std::size_t> live_bytes_;  // By place.
  std::size_t all_live_bytes_ = 0;
};

}  // namespace lastin
