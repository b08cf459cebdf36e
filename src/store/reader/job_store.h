// Answers for the collectors of one job's folder, from its files alone. It makes no difference
// whether they are running, or can be reached. One thread.
#pragma once

#include "store/collector/append_disk.h"
#include "store/log/job_folder.h"

namespace lastin {

class JobStore {
 public:
  explicit JobStore(JobFolder folder) : folder_(std::move(folder)) {}

  [[nodiscard]] const JobFolder& folder() const { return folder_; }
  Reply query(Slot slot, const Request& request);
  // Nobody can know that a collector has ended for good, so its file is left alone: facts go into
  // the manifest, and entries into files of their own. Throws std::runtime_error.
  Reply write(Slot slot, const Write& write);
  // Whether a copy that was once synced may have gone. If not, an entry that is in only one file
  // has not been saved.
  bool may_have_lost_a_copy();

 private:
  struct View {
    std::unique_ptr<AppendDisk> disk;
    std::vector<std::filesystem::path> additions;  // Those that are in its memory.
    std::string host;
    std::string problem;  // With the collector's file, which is then taken for empty.
    bool damaged = false;
  };

  View& refreshed(Slot slot);
  std::uint64_t twins();
  void take_additions(View& view, Slot slot);

  JobFolder folder_;
  std::optional<Manifest> manifest_;
  std::array<View, kReplicas> views_;
};

}  // namespace lastin
