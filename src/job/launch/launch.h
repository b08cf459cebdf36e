// Starts this machine's nodes of a run, and sees them to their end.
#pragma once

#include <functional>
#include <map>

#include "job/launch/placement.h"
#include "job/launch/run_setup.h"
#include "job/launch/supervise.h"

namespace lastin {

class Launch {
 public:
  // Runs in the node's own process, which exits when it returns or throws.
  using Body = std::function<void(Membership)>;

  // Returns once the collectors are up and all hosts agree on the run, with no node started yet.
  // `job_hash` stands for what the nodes will do, which must be the same on all hosts.
  Launch(RecordingOptions recording, PlacementOptions placement, std::uint32_t nodes,
         std::uint64_t job_hash);

  [[nodiscard]] const AddressTable& address_table() const { return table_; }
  [[nodiscard]] NodeRange local_nodes() const { return placement_.local_nodes(); }
  [[nodiscard]] const std::string& key() const { return setup_.key(); }
  [[nodiscard]] const RunSettings& settings() const { return setup_.settings(); }

  // `tick` and `wake_fd` are as in Supervision.
  Termination run(
      const Body& body, const std::function<void()>& tick = [] {}, int wake_fd = -1);
  // After a run() that ended well. On host 0, gives every host's `report` that comes within a few
  // seconds, and if all do, notes that the run is over.
  std::map<std::uint32_t, std::string> collect(std::string report);
  // After run(). Whether a node's process is known to have failed, on any host.
  [[nodiscard]] bool any_failed() const { return any_failed_; }

 private:
  Placement placement_;
  RunSetup setup_;
  JobCollectors collectors_;
  Deadline start_by_;
  Deadline reports_by_;
  Rendezvous hosts_;
  AddressTable table_;
  bool any_failed_ = false;
  std::string exited_note_ = kNodesExited;
};

// `lastin run -n`: each node is that program.
Termination run_program(const RecordingOptions& recording, const PlacementOptions& placement,
                        std::uint32_t nodes, const std::vector<std::string>& command);

}  // namespace lastin
