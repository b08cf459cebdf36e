// What every recording command does first and last: readies the collectors and the key, enters
// the run, and leaves a note if it dies.
#pragma once

#include <optional>
#include <string>

#include "launch/children.h"
#include "net/membership.h"
#include "service/store.h"

namespace lastin {

struct RecordingOptions {
  StoreAddress store;
  std::string name;  // Empty for one made from the time.
  RunSettings settings;
};

// With profiling off it touches no store.
class RunSetup {
 public:
  // Throws BadInput.
  explicit RunSetup(RecordingOptions options);

  // With the collectors filled in.
  [[nodiscard]] const RunSettings& settings() const { return options_.settings; }
  [[nodiscard]] const std::string& key() const { return key_; }
  // The run's id, name and start. The caller adds its nodes and hosts.
  [[nodiscard]] RunInfo new_run() const;
  // For a job whose rank 0 makes the run. Throws BadInput if the name is taken.
  [[nodiscard]] Variables job_variables();

  // Throws BadInput if the name is taken.
  void begin(const RunInfo& run);
  // `how` it ended, as in "node 5 was killed by signal 9". Never throws.
  void leave_note(const RunInfo& run, const std::string& how);

 private:
  RecordingOptions options_;
  std::optional<Recording> recording_;
  std::string key_;
};

}  // namespace lastin
