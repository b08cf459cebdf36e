#include "agent/stacks/slow_file.h"

#include <algorithm>
#include <map>

namespace lastin::agent {
namespace {

// A single sample may have hit any of many brief calls.
constexpr std::size_t kLeastSamplesOfAFile = 2;

// The time of one call, which has the samples from `first` to `last`. It reaches halfway to their
// neighbours, but no further than the watchdog's spacing, since a look can be missed.
Nanos time_in_call_ns(const BlockedRun& run, std::size_t first, std::size_t last) {
  const auto at_ns = [&](std::size_t i) { return run.samples[i].into_run_ns; };
  const auto spacing_ns = [&](std::size_t i) {
    return std::max(3 * kMilli, (at_ns(i) - at_ns(0)) / 4);
  };
  const Nanos before_ns = first == 0 ? at_ns(0) : (at_ns(first) - at_ns(first - 1)) / 2;
  const Nanos after_ns = last + 1 == run.samples.size() ? run.length_ns - at_ns(last)
                                                        : (at_ns(last + 1) - at_ns(last)) / 2;
  return std::min(before_ns, spacing_ns(first)) + at_ns(last) - at_ns(first) +
         std::min(after_ns, spacing_ns(last));
}

struct FileTime {
  Nanos time_ns = 0;
  std::size_t samples = 0;
};

std::map<std::string_view, FileTime> times_by_file(const BlockedRun& run) {
  std::map<std::string_view, FileTime> files;
  for (std::size_t first = 0, end = 0; first < run.samples.size(); first = end) {
    // A call keeps its file, even if another thread gives the descriptor to a different one.
    const FileSample& call = run.samples[first];
    while (end < run.samples.size() && run.samples[end].cpu_ns == call.cpu_ns) ++end;
    if (call.path.empty()) continue;
    FileTime& file = files[call.path];
    file.time_ns += time_in_call_ns(run, first, end - 1);
    file.samples += end - first;
  }
  return files;
}

}  // namespace

SlowFile slow_file(const BlockedRun& run) {
  std::map<std::string_view, FileTime> files = times_by_file(run);
  Nanos unplaced_ns = run.usually_blocked_ns;
  if (run.usual != nullptr) {
    for (const auto& [path, usual] : times_by_file(*run.usual)) {
      const Nanos placed_ns = std::min(usual.time_ns, unplaced_ns);
      files[path].time_ns -= placed_ns;
      unplaced_ns -= placed_ns;
    }
  }
  const auto most =
      std::ranges::max_element(files, {}, [](const auto& file) { return file.second.time_ns; });
  if (most == files.end() || most->second.samples < kLeastSamplesOfAFile) return {};
  const SlowFile file = SlowFile::of(
      Label(most->first), static_cast<double>(most->second.time_ns - unplaced_ns), run.delay_ns);
  return file.is_named() ? file : SlowFile{};
}

}  // namespace lastin::agent
