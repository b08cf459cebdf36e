#include "launch/run_setup.h"

#include "net/key.h"
#include "net/roster.h"

namespace lastin {

RunSetup::RunSetup(RecordingOptions options) : options_(std::move(options)) {
  if (options_.settings.profile) {
    recording_.emplace(options_.store);
    options_.settings.collectors = recording_->collectors();
    key_ = recording_->key();
  } else {
    key_ = options_.store.key_file.empty() ? random_key() : read_key_file(options_.store.key_file);
  }
}

RunInfo RunSetup::new_run() const { return lastin::new_run(options_.name); }

Variables RunSetup::job_variables() {
  Variables variables = to_variables(settings());
  variables[kRunVariable] = options_.name;
  if (recording_) {
    recording_->check_name(new_run().name);
    variables[kKeyFileVariable] = recording_->key_file();
  } else if (!options_.store.key_file.empty()) {
    variables[kKeyFileVariable] = std::filesystem::absolute(options_.store.key_file);
  }
  return variables;
}

void RunSetup::begin(const RunInfo& run) {
  if (recording_) recording_->begin(run);
}

void RunSetup::leave_note(const RunInfo& run, const std::string& how) {
  if (recording_) recording_->leave_note(run, how);
}

}  // namespace lastin
