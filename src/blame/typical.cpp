#include "blame/typical.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <span>
#include <utility>

namespace lastin {
namespace {

constexpr Nanos kSoonestReportNs = 10 * kMilli;
constexpr Nanos kLatestReportNs = 2 * kSecond;
// Otherwise each level of the tree could hold its children's runs for a whole period.
constexpr Nanos kLatestForwardNs = 500 * kMilli;
// The root then remembers about the last minute in which a series ran.
constexpr std::uint32_t kReportsPerHalving = 20;
// Further barriers share their typical waits. Each would take long to get enough runs of its own,
// and until then be reported every few milliseconds.
constexpr std::size_t kJudgedBarriers = 32;
constexpr double kShareLeftBehind = 0.05;
constexpr Nanos kUnknownWaitFloorNs = 5 * kMilli;

// Between them, the nodes still note about so many runs for each report,
constexpr std::uint64_t kRunsInAReport = 256;
// and so many of each round, if there are enough nodes to thin out at all.
constexpr std::uint64_t kRunsInARound = 4;
constexpr std::uint64_t kFewestNodesToThin = 64;
constexpr std::uint64_t kLongestStride = 128;

// Reports differ in length, and each change goes to all nodes, so it takes a large one.
std::uint8_t stride_for(std::uint64_t runs, std::uint64_t nodes, std::uint8_t stride) {
  if (nodes < kFewestNodesToThin) return 1;
  const std::uint64_t wanted = std::bit_floor(std::clamp<std::uint64_t>(
      std::min(runs / kRunsInAReport, nodes / kRunsInARound), 1, kLongestStride));
  return wanted > stride || 4 * wanted < stride || wanted == 1 ? wanted : stride;
}

bool worth_telling(const Baseline& old, const Baseline& fresh) {
  const Nanos moved_ns =
      std::abs(fresh.median_ns - old.median_ns) + std::abs(fresh.spread_ns - old.spread_ns);
  return moved_ns > old.spread_ns / 4 || fresh.split != old.split;
}

}  // namespace

void Runners::add(const Runners& others) {
  parts |= others.parts;
  first_runs = std::min<std::uint64_t>(first_runs + others.first_runs, kMaxNodes);
}

void Runners::encode(ByteWriter& out) const {
  out.varint(parts);
  out.varint(first_runs);
}

Runners Runners::decode(ByteReader& in) { return {in.varint(), in.at_most(kMaxNodes)}; }

[[gnu::hot]] LogHistogram& Series::unreported() {
  for (const float duration_ns : std::span(fresh_ns_).first(std::exchange(fresh_runs_, 0))) {
    unreported_.add(static_cast<Nanos>(duration_ns), stride_);
  }
  return unreported_;
}

Typicals::Typicals(const Tree& world, Post& post)
    : post_(post),
      random_(raw(post.self()) * 0x9e3779b9U + 1),
      nodes_(world.members().size()),
      parent_(world.parent(post.self())),
      children_(world.children(post.self())) {}

Series& Typicals::series(std::uint64_t id) {
  Series& found = series_[id];
  found.id_ = id;
  for (auto* list : {&first_.unreported, &first_.under_way, &later_.unreported, &later_.under_way})
    list->reserve(std::bit_ceil(series_.size()));
  return found;
}

WaitJudge Typicals::judge_of(BarrierId barrier) {
  const bool shared = ++barriers_ > kJudgedBarriers;
  return {*this, shared ? hash_name("further barriers") : raw(barrier), post_.self()};
}

Series* Typicals::heard_of(std::uint64_t id) {
  return series_.size() < kMaxSeries || series_.contains(id) ? &series(id) : nullptr;
}

void Typicals::refresh(Gauge& gauge) const {
  const Series& series = *gauge.series_;
  const Baseline baseline = series.baseline_.value_or(Baseline{});
  gauge.median_ns_ = baseline.median_ns;
  gauge.spread_ns_ = baseline.spread_ns;
  gauge.edition_ = edition_;
  gauge.has_baseline_ = series.baseline_.has_value();
  gauge.skips_ %= 2 * series.stride_ - 1;
}

// Gaps are random, so as not to fall in step with the program's loops or with other nodes.
[[gnu::hot]] void Typicals::note(Gauge& gauge, Nanos duration_ns) {
  Series& series = *gauge.series_;
  if (series.stride_ > 1) gauge.skips_ = random_() % (2U * series.stride_ - 1);
  add(series, duration_ns);
}

void Typicals::set_figures(Series& series, const Baseline& baseline, std::uint8_t stride) {
  if (stride != series.stride_) series.unreported();  // The fresh runs have the old weight.
  series.baseline_ = baseline;
  series.stride_ = stride;
  ++edition_;
}

void Typicals::list(Series& series) {
  const LocalTime now = post_.now();
  series.born_ = series.born_.value_or(now);
  // A series that is thinned out has runs enough, and every one of its many nodes would report.
  const Nanos age_ns = series.baseline_ ? now - *series.born_ : 0;
  const Nanos period_ns = series.stride_ > 1 ? 2 * age_ns : age_ns / 2;
  Reports& reports = series.baseline_ ? later_ : first_;
  reports.due =
      std::min(reports.due, now + std::clamp(period_ns, kSoonestReportNs, kLatestReportNs));
  series.listed_ = true;
  reports.unreported.push_back(&series);
  set_timer();
}

void Typicals::note_runner(Series& series, NodeId node, std::uint64_t nodes, bool first_run) {
  constexpr std::uint64_t kParts = 64;
  const std::uint64_t part = raw(node) * std::min(nodes, kParts) / nodes % kParts;
  series.unreported_by_.add({std::uint64_t{1} << part, first_run ? 1U : 0U});
  series.has_own_runner_ = series.had_own_runner_ = true;
}

void Typicals::on_samples(ByteReader& in) {
  while (!in.done()) {
    Series* const told = heard_of(in.fixed<std::uint64_t>());
    const LogHistogram runs = LogHistogram::decode(in);
    const Runners by = Runners::decode(in);
    if (told == nullptr) continue;
    if (!told->listed_) list(*told);
    told->unreported_by_.add(by);
    if (parent_ && !later_.unreported.empty())
      later_.due = std::min(later_.due, post_.now() + kLatestForwardNs);
    told->unreported().merge(runs);
  }
  set_timer();
}

void Typicals::on_figures(ByteReader& in) {
  const std::string_view figures = in.rest();
  bool first = false;
  for (ByteReader list(figures); !list.done();) {
    Series* const told = heard_of(list.fixed<std::uint64_t>());
    const Baseline baseline{list.span_ns(), list.span_ns()};
    const auto stride = static_cast<std::uint8_t>(list.at_most(kLongestStride - 1) + 1);
    if (told == nullptr) continue;
    first = first || !told->baseline_;
    set_figures(*told, baseline, stride);
  }
  ByteWriter& out = post_.compose(MessageType::figures);
  out.bytes(figures);
  for (const NodeId child : children_) tell(child, out.view(), first);
}

// Only a series' first baseline is in a hurry.
void Typicals::tell(NodeId node, std::string_view message, bool first) {
  if (first) return post_.send(node, message);
  post_.send_lazily(node, message);
}

// When most nodes have changed, what they did before is forgotten. While the others wait for a
// straggler, all reports are of that one alone.
void Typicals::follow_shift(Series& series, const LogHistogram& runs, const Runners& by) {
  const Baseline& old = series.baseline_.value();
  const Nanos least_ns = 2 * old.median_ns - old.limit_ns();
  if (!old.unusual(runs.quantile_ns(kShareLeftBehind)) &&
      runs.quantile_ns(1 - kShareLeftBehind) >= least_ns) {
    return series.shifted_.reset();
  }
  if (!series.shifted_) {
    series.shifted_ = std::make_unique<LogHistogram>();
    series.shifted_by_ = {};
    series.shifted_since_ = post_.now();
  }
  series.shifted_by_.add(by);
  series.shifted_->merge(runs);
  if (post_.now() - series.shifted_since_ < kLatestReportNs ||
      series.shifted_->runs() < LogHistogram::kMinRuns ||
      2 * std::popcount(series.shifted_by_.parts) <= std::popcount(series.recent_by_.parts))
    return;
  *series.recent_ = *std::exchange(series.shifted_, nullptr);
}

void Typicals::conclude(Series& series, const LogHistogram& runs, const Runners& by,
                        ByteWriter& out) {
  if (!series.recent_) series.recent_ = std::make_unique<LogHistogram>();
  LogHistogram& recent = *series.recent_;
  if (series.baseline_ && ++series.reports_ % kReportsPerHalving == 0) recent.halve();
  recent.merge(runs);
  series.recent_by_.add(by);
  if (series.baseline_) follow_shift(series, runs, by);
  // The first round may be cold, however many nodes it has.
  const std::uint64_t least_runs =
      std::max(LogHistogram::kMinRuns, 2 * series.recent_by_.first_runs);
  if (!series.baseline_ && recent.runs() < least_runs) return;
  const Baseline baseline = recent.baseline(series.baseline_.value_or(Baseline{}));
  const std::uint8_t stride =
      has_gauges_ ? stride_for(runs.runs(), series.recent_by_.first_runs, series.stride_) : 1;
  if (series.baseline_ && !worth_telling(*series.baseline_, baseline) && stride == series.stride_)
    return;
  set_figures(series, baseline, stride);
  out.fixed(series.id_);
  out.zigzag(baseline.median_ns);
  out.zigzag(baseline.spread_ns);
  out.varint(stride - 1);
}

void Typicals::on_timer(LocalTime now) {
  Reports& reports = now >= first_.next() ? first_ : later_;
  if (now < reports.next()) return;
  std::vector<Series*>& under_way = reports.under_way;
  if (under_way.empty()) {
    reports.due = LocalTime::never();
    under_way.swap(reports.unreported);
  }
  reports.goes_on = now + reports.pause_ns;
  const std::span batch = std::span(under_way).last(std::min(series_at_once_, under_way.size()));
  ByteWriter& out = post_.compose(parent_ ? MessageType::samples : MessageType::figures);
  bool first = false;
  for (Series* series : batch) {
    first = first || !series->baseline_;
    const LogHistogram runs = std::exchange(series->unreported(), {});
    if (series->own_runs_ > 0 && !series->has_own_runner_)
      note_runner(*series, post_.self(), nodes_, !series->had_own_runner_);
    const Runners by = std::exchange(series->unreported_by_, {});
    series->listed_ = series->has_own_runner_ = false;
    series->own_runs_ = 0;
    if (parent_) {
      out.fixed(series->id_);
      runs.encode(out);
      by.encode(out);
    } else {
      conclude(*series, runs, by, out);
    }
  }
  under_way.resize(under_way.size() - batch.size());
  set_timer();
  if (parent_) {
    tell(*parent_, out.view(), first);
  } else if (out.size() > 1) {
    for (const NodeId child : children_) tell(child, out.view(), first);
  }
}

WaitJudge::WaitJudge(Typicals& typicals, std::uint64_t subject, NodeId self)
    : typicals_(typicals),
      self_(self),
      holds_(typicals.series(subject ^ hash_name("held"))),
      near_(typicals.series(subject ^ hash_name("carried within a host"))),
      far_(typicals.series(subject ^ hash_name("carried between hosts"))) {}

[[gnu::hot]] void WaitJudge::carried(NodeId from, bool far, Nanos duration_ns, Nanos held_up_ns,
                                     Stalls& stalls) {
  Gauge& gauge = far ? far_ : near_;
  typicals_.add(gauge, duration_ns);
  if (duration_ns <= kFloorNs) return;
  const std::optional<Nanos> typical_ns = exceeded_ns(gauge, duration_ns);
  if (!typical_ns) return;
  // What a receiver usually takes to acknowledge is part of the typical transit.
  const Nanos own_ns = std::min(held_up_ns, duration_ns - *typical_ns);
  if (own_ns > kFloorNs) {
    stalls.add({CauseKind::relay, self_, self_, own_ns});
    duration_ns -= own_ns;
  }
  judge(gauge, {CauseKind::message, from, self_, duration_ns}, stalls);
}

[[gnu::hot]] std::optional<Nanos> WaitJudge::exceeded_ns(Gauge& gauge, Nanos duration_ns) {
  const std::optional<Baseline> known = typicals_.baseline(gauge);
  const Baseline baseline = known.value_or(Baseline{});
  const Nanos floor_ns = known ? kFloorNs : kUnknownWaitFloorNs;
  if (duration_ns <= baseline.limit_ns(std::max(floor_ns, baseline.median_ns / 2)))
    return std::nullopt;
  return baseline.median_ns;
}

[[gnu::hot]] void WaitJudge::judge(Gauge& gauge, Stall stall, Stalls& stalls) {
  const std::optional<Nanos> typical_ns = exceeded_ns(gauge, stall.duration_ns);
  if (!typical_ns) return;
  stall.typical_ns = *typical_ns;
  stalls.add(stall);
}

}  // namespace lastin
