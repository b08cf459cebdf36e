#include "job/launch/run_finder.h"

#include "job/environment.h"
#include "job/launch/aside.h"
#include "store/log/codec.h"

namespace lastin {

void RunFinder::tick() {
  using namespace std::chrono_literals;
  // A collector waits longer than this before it takes the end of a run's writers for the run's.
  constexpr auto kLongestPause = 8s;
  // Each look into a file system that hangs leaves a process behind.
  constexpr auto kPauseAfterSilence = 10min;
  const auto now = std::chrono::steady_clock::now();
  if (now < due_) return;
  const std::optional<std::string> runs = work_aside(job_dir_, kPatienceAtEnd, [&] {
    std::vector<RunId> ids;
    for (const PublishedRun& run : published_runs(job_dir_)) ids.push_back(run.info.id);
    return codec::encode(ids);
  });
  due_ = now + (runs ? pause_ : kPauseAfterSilence);
  pause_ = found_.empty() ? std::min(pause_ + 1s, kLongestPause) : kLongestPause;
  if (!runs) return;
  for (const RunId run : codec::decode<std::vector<RunId>>(*runs)) {
    if (found_.insert(run).second) setup_.attend(run);
  }
}

}  // namespace lastin
