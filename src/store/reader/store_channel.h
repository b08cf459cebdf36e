// A Channel to all that a --store folder holds: the three disks of its one-machine runs, and the
// folders of jobs that had collectors of their own. A slot stands for that slot of each of them,
// and a request goes to the one that has its run. A run whose collectors are surely gone for good
// is shown with the note kAbandoned.
#pragma once

#include "store/reader/folder_channel.h"
#include "store/reader/job_store.h"

namespace lastin {

class StoreChannel : public Channel {
 public:
  // A job's entries are saved once two of its collectors have them, so a reader leaves copying to
  // JobStore, which knows where a second copy may have been lost. One who delivers them stands in
  // for the collectors.
  enum class Role : std::uint8_t { reader, deliverer };

  explicit StoreChannel(const StoreFolder& folder, Role role = Role::reader)
      : folder_(folder), role_(role), disks_(folder) {}

  [[nodiscard]] std::size_t slots() const override { return kReplicas; }
  // Of the run that was last asked about.
  [[nodiscard]] std::string name(Slot slot) const override;
  LocalTime now() override { return disks_.now(); }
  void send(Slot slot, const Request& request) override;
  [[nodiscard]] bool busy(Slot slot) const override;
  [[nodiscard]] bool connected(Slot slot) const override { return disks_.connected(slot); }
  std::vector<Outcome> wait(LocalTime deadline) override;
  void rest() override;

 private:
  // What the jobs add to an answer about the whole store.
  struct Share {
    std::vector<RunFacts> runs;
    std::vector<LogId> orphans;
    std::optional<Reply> inspection;
    std::string problem;
    bool is_of_slot = false;  // It is not from the manifests alone.
    bool deserted = false;    // The three disks were, when they were asked.
  };

  JobStore* job_of(const Request& request);
  Outcome ask(JobStore& job, Slot slot, const Request& request) const;
  static void list(const JobFolder& job, Slot slot, const List& request, Share& share);
  Share share_of_jobs(Slot slot, const Request& request);

  StoreFolder folder_;
  Role role_;
  FolderChannel disks_;
  std::map<RunId, JobStore> jobs_;  // The few that were last asked about.
  std::optional<JobFolder> named_;
  std::optional<RunId> written_;
  std::array<Share, kReplicas> shares_;                    // For the requests that are under way.
  std::optional<std::pair<std::uint64_t, Share>> listed_;  // For all slots, under that question.
  std::vector<Outcome> ready_;
};

}  // namespace lastin
