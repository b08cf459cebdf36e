#include "job/launch/run_setup.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "job/address_table.h"
#include "job/launch/aside.h"
#include "job/launch/job_dir.h"
#include "net/address.h"
#include "net/key.h"
#include "store/log/codec.h"
#include "store/writer/spool_file.h"

namespace lastin {

RunSetup::RunSetup(RecordingOptions options, const Rendezvous::Party& launcher)
    : options_(std::move(options)) {
  const bool several_launchers = launcher.count > 1;
  if (settings().profile && launcher.index == 0) settings().profile = make_folder();
  if (settings().profile) {
    settings().program = std::filesystem::read_symlink("/proc/self/exe");
    recording_.emplace(options_.store, "/proc/self/exe",
                       several_launchers ? Recording::Scope::job : Recording::Scope::any);
    settings().collectors = recording_->collectors();
    settings().store = recording_->folder();
    key_ = recording_->key();
  } else {
    key_ = options_.store.key_file.empty() ? random_key() : read_key_file(options_.store.key_file);
  }
}

bool RunSetup::make_folder() {
  const std::filesystem::path& dir = options_.store.dir;
  if (!options_.store.collectors.empty() || dir.empty()) return true;
  const auto try_it = [&] {
    std::error_code failure;
    std::filesystem::create_directories(dir, failure);
    if (!failure && access(dir.c_str(), W_OK | X_OK) != 0)
      failure = {errno, std::generic_category()};
    // One that is frozen holds up only writers.
    const Fd trial(open(dir.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0));
    for (const auto& parent : {dir, settings().leftover_dir}) JobDir::remove_abandoned_in(parent);
    return failure ? failure.message() : "";
  };
  const std::string problem =
      work_aside(dir, kPatienceAtStart, try_it).value_or("its file system does not answer");
  if (problem.empty()) return true;
  if (options_.must_record) {
    throw BadInput(fmt::format("cannot keep a store in {}: {}; choose another folder with --store",
                               std::filesystem::absolute(dir).string(), problem));
  }
  say_store_is_unusable(dir, problem);
  return false;
}

RunInfo RunSetup::new_run() const { return lastin::new_run(options_.name); }

Variables RunSetup::job_variables() {
  Variables variables = to_variables(settings());
  variables[kRunVariable] = options_.name;
  if (recording_) {
    std::ignore = new_run();  // A name that is too long is refused before the job starts.
    variables[kKeyFileVariable] = recording_->key_file();
    variables[kLoopbackVariable] = settings().store.empty() ? "" : loopback_id();
  } else if (!options_.store.key_file.empty()) {
    variables[kKeyFileVariable] = std::filesystem::absolute(options_.store.key_file);
  }
  return variables;
}

void RunSetup::begin(const RunInfo& run) {
  if (recording_) recording_->begin(run);
}

void RunSetup::await_collectors() {
  if (recording_) recording_->await_collectors();
}

void RunSetup::stay_connected() {
  if (recording_) recording_->stay_connected();
}

void RunSetup::outlived_nodes() {
  if (recording_) recording_->outlived_nodes();
}

bool RunSetup::leave_note_aside(const RunInfo& run, const std::string& how,
                                const std::vector<Log>& elsewhere) {
  if (!recording_) return true;
  const auto leave = [&] { return std::string(leave_note(run, how, elsewhere) ? "taken" : ""); };
  const std::optional<std::string> outcome =
      work_aside(recording_->folder(), kPatienceAtEnd, leave);
  if (!outcome) say_store_is_silent(recording_->folder());
  return outcome == "taken";
}

std::vector<Log> RunSetup::undelivered_logs(RunId run) const {
  if (!recording_) return {};
  const std::filesystem::path& dir = settings().leftover_dir;
  const std::optional<std::string> found =
      work_aside(dir, kPatienceAtEnd, [&] { return codec::encode(logs_in_spool_files(dir, run)); });
  return found ? codec::decode<std::vector<Log>>(*found) : std::vector<Log>();
}

void say_store_is_silent(const std::filesystem::path& store) {
  std::fprintf(stderr, "lastin: %s does not answer, so the run may read as open\n", store.c_str());
}

bool RunSetup::leave_note(const RunInfo& run, const std::string& how,
                          const std::vector<Log>& elsewhere) {
  return !recording_ || recording_->leave_note(run, how, settings().leftover_dir, elsewhere);
}

}  // namespace lastin
