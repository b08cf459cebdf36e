// What every recording command does first and last: readies the collectors and the key, enters
// the run, and leaves a note if it dies.
#pragma once

#include <optional>
#include <string>

#include "job/launch/children.h"
#include "job/membership.h"
#include "job/rendezvous.h"
#include "store/reader/store.h"

namespace lastin {

struct RecordingOptions {
  StoreAddress store;
  std::string name;  // Empty for one made from the time.
  RunSettings settings;
  // If the store's folder cannot be made, an application runs on unrecorded. A workload does not.
  bool must_record = false;
};

// With profiling off it touches no store.
class RunSetup {
 public:
  // Throws BadInput. Of several launchers, the first decides whether the folder can be used.
  explicit RunSetup(RecordingOptions options, const Rendezvous::Party& launcher = {});

  // With the collectors filled in, unless the run must start its own.
  [[nodiscard]] const RunSettings& settings() const { return options_.settings; }
  RunSettings& settings() { return options_.settings; }
  [[nodiscard]] const std::filesystem::path& given_folder() const { return options_.store.dir; }
  [[nodiscard]] const std::string& key() const { return key_; }
  void set_key(std::string key) { key_ = std::move(key); }
  // The run's id, name and start. The caller adds its nodes and hosts.
  [[nodiscard]] RunInfo new_run() const;
  // For a job whose rank 0 makes the run.
  [[nodiscard]] Variables job_variables();

  // As in Recording.
  void begin(const RunInfo& run);
  void await_collectors();
  void attend(RunId run) { recording_.value().attend(run); }
  void let_go(RunId run) { recording_.value().let_go(run); }
  void stay_connected();
  [[nodiscard]] bool lacks_collector() const { return recording_ && recording_->lacks_collector(); }
  void outlived_nodes();
  // `how` it ended, as in "node 5 was killed by signal 9". Never throws. False if the store is
  // silent.
  bool leave_note(const RunInfo& run, const std::string& how,
                  const std::vector<Log>& elsewhere = {});
  // The same, for a process that must end even if the store's file system hangs.
  bool leave_note_aside(const RunInfo& run, const std::string& how,
                        const std::vector<Log>& elsewhere = {});
  // Those that this host's nodes could not deliver. Other hosts may not see the files.
  [[nodiscard]] std::vector<Log> undelivered_logs(RunId run) const;
  [[nodiscard]] bool has_standing_collectors() const {
    return recording_ && recording_->folder().empty();
  }

 private:
  bool make_folder();

  RecordingOptions options_;
  std::optional<Recording> recording_;
  std::string key_;
};

// The line for a file system that did not answer at the run's end.
void say_store_is_silent(const std::filesystem::path& store);

}  // namespace lastin
