#include "job/launch/run_finder.h"

#include <algorithm>

#include "job/environment.h"
#include "job/launch/aside.h"
#include "store/log/codec.h"

namespace lastin {

void RunFinder::attend(RunId run) {
  setup_.attend(run);
  for (const pid_t process : children_.further_descendants())
    processes_[run].push_back(ProcessMark::of(process));
}

void RunFinder::let_ended_runs_go() {
  std::erase_if(processes_, [&](const auto& of_run) {
    const auto is_gone = [](const ProcessMark& process) { return process.fate() == Fate::gone; };
    if (!std::ranges::all_of(of_run.second, is_gone)) return false;
    setup_.let_go(of_run.first);
    return true;
  });
}

void RunFinder::tick() {
  using namespace std::chrono_literals;
  // A collector waits longer than this before it takes the end of a run's writers for the run's.
  constexpr auto kLongestPause = 8s;
  // Each look into a file system that hangs leaves a process behind.
  constexpr auto kPauseAfterSilence = 10min;
  const auto now = std::chrono::steady_clock::now();
  if (now < due_) return;
  let_ended_runs_go();
  const std::optional<std::string> runs = work_aside(job_dir_, kPatienceAtEnd, [&] {
    std::vector<RunId> ids;
    for (const PublishedRun& run : published_runs(job_dir_)) ids.push_back(run.info.id);
    return codec::encode(ids);
  });
  due_ = now + (runs ? pause_ : kPauseAfterSilence);
  pause_ = found_.empty() ? std::min(pause_ + 1s, kLongestPause) : kLongestPause;
  if (!runs) return;
  for (const RunId run : codec::decode<std::vector<RunId>>(*runs)) {
    if (found_.insert(run).second) attend(run);
  }
}

}  // namespace lastin
