// What is typical for each op and each kind of wait, over all nodes. Histograms go up the world
// tree and baselines come down: within tens of milliseconds for a new series, then every two
// seconds.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <unordered_map>
#include <vector>

#include "arrival/judge.h"
#include "arrival/layout.h"
#include "blame/log_histogram.h"

namespace lastin {

// Whose runs those of a series are.
struct Runners {
  std::uint64_t parts = 0;       // A bit for each 64th of the nodes.
  std::uint64_t first_runs = 0;  // One for each node, once.

  void add(const Runners& others);
  void encode(ByteWriter& out) const;
  static Runners decode(ByteReader& in);
};

// The durations of one thing.
class Series {
 public:
  [[nodiscard]] const std::optional<Baseline>& baseline() const { return baseline_; }

 private:
  friend class Typicals;

  // Puts the fresh runs into it first.
  LogHistogram& unreported();

  // Noting a run needs only these first members, while the histogram has mostly left the cache.
  std::optional<Baseline> baseline_;
  std::uint64_t own_runs_ = 0;  // Since the last report.
  bool listed_ = false;         // For the next report.
  std::uint8_t stride_ = 1;     // A gauge notes one run in so many.
  std::uint8_t fresh_runs_ = 0;
  std::array<float, 13> fresh_ns_{};
  LogHistogram unreported_;  // Own and children's runs.
  Runners unreported_by_;
  bool has_own_runner_ = false;  // In this report,
  bool had_own_runner_ = false;  // and ever.
  std::uint64_t id_ = 0;
  std::optional<LocalTime> born_;
  std::unique_ptr<LogHistogram> recent_;  // At the root.
  Runners recent_by_;
  std::uint32_t reports_ = 0;
  // The latest reports in a row that had next to no ordinary run, and when the first came.
  std::unique_ptr<LogHistogram> shifted_;
  Runners shifted_by_;
  LocalTime shifted_since_;
};

// A series as one kind of op or wait uses it. On a crowded core each further page costs as much as
// the rest of an op's tracing, so most runs are judged and counted without a look at the series.
class Gauge {
 public:
  explicit Gauge(Series& series) : series_(&series) {}

  // Typicals::baseline() is quicker.
  [[nodiscard]] const std::optional<Baseline>& baseline() const { return series_->baseline(); }

 private:
  friend class Typicals;

  Series* series_;
  Nanos median_ns_ = 0;
  Nanos spread_ns_ = 0;
  std::uint32_t edition_ = 0;  // Of the figures that those two are from.
  bool has_baseline_ = false;
  std::uint8_t skips_ = 0;  // Runs until the next that is noted.
};

class WaitJudge;

class Typicals {
 public:
  // A node that has this many series takes on no more for other nodes, whose new ops then get no
  // baseline. An op's name has four series, and a barrier three.
  static constexpr std::size_t kMaxSeries = 131'072;
  // The root takes up to 10 us for a series. A report of more than these is made in several calls
  // of on_timer(), between which the node's ops and messages have their turn.
  static constexpr std::size_t kSeriesAtOnce = 16;

  Typicals(const Tree& world, Post& post);
  // For a node that has no ops, and whose wake-ups cost more than its work: so many series at once,
  // and that long between the parts of a report that brings no first baseline.
  void set_pace(std::size_t series_at_once, Nanos pause_ns) {
    series_at_once_ = series_at_once;
    later_.pause_ns = pause_ns;
    has_gauges_ = false;
  }

  // The reference stays valid.
  Series& series(std::uint64_t id);
  // For a barrier that is new to this node.
  WaitJudge judge_of(BarrierId barrier);
  // It does not allocate.
  void add(Series& series, Nanos duration_ns) {
    const std::uint64_t runs = ++series.own_runs_;
    if (runs <= kAllRuns) {
      if (!series.listed_) list(series);
      if (series.fresh_runs_ == series.fresh_ns_.size()) series.unreported();
      series.fresh_ns_[series.fresh_runs_++] = static_cast<float>(duration_ns);
    } else if ((runs - kAllRuns) % kStride == 0) {
      series.unreported().add(duration_ns, kStride * series.stride_);
    }
  }
  // The same, but of a series that many nodes run often, each notes only some runs.
  void add(Gauge& gauge, Nanos duration_ns) {
    if (gauge.edition_ != edition_) refresh(gauge);
    gauge.skips_ > 0 ? void(--gauge.skips_) : note(gauge, duration_ns);
  }
  // Without `split`.
  std::optional<Baseline> baseline(Gauge& gauge) {
    if (gauge.edition_ != edition_) refresh(gauge);
    if (!gauge.has_baseline_) return std::nullopt;
    return Baseline{gauge.median_ns_, gauge.spread_ns_};
  }

  // The runs just added are that node's. Without this, they are this node's own.
  static void note_runner(Series& series, NodeId node, std::uint64_t nodes, bool first_run);

  void on_samples(ByteReader& in);
  void on_figures(ByteReader& in);
  [[nodiscard]] LocalTime next_timer() const { return timer_; }
  void on_timer(LocalTime now);

 private:
  // Adding is on every op's path, so past the first runs of a report only every so many are taken.
  // The stride is a prime, so as not to fall in step with the program's loops.
  static constexpr std::uint64_t kAllRuns = 128;
  static constexpr std::uint64_t kStride = 17;

  struct Reports {
    std::vector<Series*> unreported;
    LocalTime due = LocalTime::never();
    std::vector<Series*> under_way;
    LocalTime goes_on;
    Nanos pause_ns = 0;

    [[nodiscard]] LocalTime next() const { return under_way.empty() ? due : goes_on; }
  };

  Series* heard_of(std::uint64_t id);
  void refresh(Gauge& gauge) const;
  void note(Gauge& gauge, Nanos duration_ns);
  void set_figures(Series& series, const Baseline& baseline, std::uint8_t stride);
  void list(Series& series);
  void set_timer() { timer_ = std::min(first_.next(), later_.next()); }
  void tell(NodeId node, std::string_view message, bool first);
  void follow_shift(Series& series, const LogHistogram& runs, const Runners& by);
  void conclude(Series& series, const LogHistogram& runs, const Runners& by, ByteWriter& out);

  // Most wake-ups need only these two.
  LocalTime timer_ = LocalTime::never();
  std::uint32_t edition_ = 1;  // Counts the changes of figures.
  Post& post_;
  bool has_gauges_ = true;
  std::minstd_rand random_;
  std::uint64_t nodes_;
  std::optional<NodeId> parent_;
  std::vector<NodeId> children_;
  std::unordered_map<std::uint64_t, Series> series_;
  // Series with no baseline are reported apart, so that their hurry is not that of all the others.
  Reports first_;
  Reports later_;
  std::size_t series_at_once_ = kSeriesAtOnce;
  std::size_t barriers_ = 0;
};

// Judges the waits of one subject: a barrier's tree, or what releases one kind of op.
class WaitJudge final : public Judge {
 public:
  WaitJudge(Typicals& typicals, std::uint64_t subject, NodeId self);

  void held(Nanos duration_ns, Stalls& stalls) override {
    typicals_.add(holds_, duration_ns);
    if (duration_ns > kFloorNs)
      judge(holds_, {CauseKind::relay, self_, self_, duration_ns}, stalls);
  }
  void carried(const Envelope& envelope, Nanos duration_ns, Stalls& stalls) override {
    carried(envelope.from, envelope.far, duration_ns, envelope.held_up_ns(duration_ns), stalls);
  }
  // For `held_up_ns` of that time, this node kept the message from coming.
  void carried(NodeId from, bool far, Nanos duration_ns, Nanos held_up_ns, Stalls& stalls);

 private:
  // Waking an idle core can take 100 us on a healthy machine.
  static constexpr Nanos kFloorNs = 250 * kMicro;

  // The typical time, if that one is unusual.
  std::optional<Nanos> exceeded_ns(Gauge& gauge, Nanos duration_ns);
  void judge(Gauge& gauge, Stall stall, Stalls& stalls);

  Typicals& typicals_;
  NodeId self_;
  Gauge holds_;
  Gauge near_;
  Gauge far_;
};

}  // namespace lastin
