// Follows a live run, for `lastin watch`.
#pragma once

#include "query/live/pace_watch.h"
#include "query/read/json.h"
#include "query/read/source.h"

namespace lastin::query {

// Picks, of successive looks at a job that stands still, those to tell: the first that has lasted
// long enough, and each such one that names a further rank.
class HangNews {
 public:
  explicit HangNews(Nanos stalled_ns) : stalled_ns_(stalled_ns) {}

  bool is_news(Nanos since_ns, Nanos duration_ns, const NodeSet& culprits);
  // The job has gone on, unless a hang comes back that dates from before the latest look.
  void saw_none() {
    if (hung_until_ns_) hung_until_ns_ = seen_ns_;
  }

 private:
  Nanos stalled_ns_;
  std::optional<Nanos> hung_until_ns_;  // As last seen, of a hang that has been told.
  Nanos seen_ns_ = 0;
  NodeSet told_;
};

class RunWatch {
 public:
  struct Options {
    Nanos stalled_ns = 0;
    double slower_percent = 0;
  };

  // `reader` must outlive this. `open_steps` may throw NotFound until the run has any.
  RunWatch(Reader& reader, RunInfo run, const Options& options, std::function<Source()> open_steps)
      : reader_(reader),
        run_(std::move(run)),
        options_(options),
        open_steps_(std::move(open_steps)),
        pace_(options.slower_percent) {}

  // Each of these gives null, or what it has not yet told, with its `kind`, `run` and a printable
  // line of `text`. They may throw Unsure, and then be called again.
  Json new_hang();      // The rest is as from hang_json().
  Json new_slowdown();  // {first, last, step_ns, usual_ns, cause: null or a row of top()}

 private:
  void find_steps();

  Reader& reader_;
  RunInfo run_;
  Options options_;
  std::function<Source()> open_steps_;
  HangNews hangs_{options_.stalled_ns};
  std::optional<Source> steps_;
  std::uint64_t looks_ = 0;
  Generation next_{};
  PaceWatch pace_;
  std::optional<PaceWatch::Slowdown> untold_;
  Nanos told_until_ns_ = 0;  // In the run's time, which holds for any loop.
};

}  // namespace lastin::query
