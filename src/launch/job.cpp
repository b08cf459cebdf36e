#include "launch/job.h"

#include <fmt/format.h>

#include <cstdlib>
#include <cstring>

#include "launch/supervise.h"
#include "record/error.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

// Beside the job's own files, where all its machines are likely to see it.
class JobDir {
 public:
  explicit JobDir(const fs::path& parent) : path_(fs::absolute(parent) / ".lastin-job-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) {
      throw BadInput(fmt::format("cannot make a folder in {}: {}; give another --leftover-dir",
                                 parent.string(), std::strerror(errno)));
    }
  }
  ~JobDir() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  JobDir(const JobDir&) = delete;
  JobDir& operator=(const JobDir&) = delete;

  [[nodiscard]] const std::string& path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace

JobResult run_job(RunSetup& setup, const std::vector<std::string>& command, Variables extra) {
  extra.merge(setup.job_variables());
  const JobDir dir(setup.settings().leftover_dir);
  extra[kJobDirVariable] = dir.path();
  for (const auto& [name, value] : Variables(extra)) {
    if (name.starts_with("LASTIN_")) extra[kForwardedPrefix + name] = value;
  }

  // SIGTERM lets that launcher end its ranks, which may be on other machines.
  Children children(SIGTERM);
  children.start([&] { exec(command, extra); });
  const auto blame = [&](const Children::Exit& exit) {
    return command.front() + " " + exit.ending.how;
  };
  JobResult result{supervise(children, {.blame = blame})};
  result.runs = published_runs(dir.path());
  for (const RunInfo& run : result.runs) {
    setup.leave_note(run, result.ending.status == 0 ? "the job ended" : result.ending.how);
  }
  return result;
}

}  // namespace lastin
