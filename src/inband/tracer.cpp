#include "inband/tracer.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "blame/cause.h"

namespace lastin {
namespace {

// Of its first members, which every run needs.
constexpr std::size_t kUsualKindBytes = 304;
// In the hot heap they save each op a page, but thousands must not crowd the events out.
constexpr std::size_t kMostHotKinds = 24;

// Of an unusual run that its kind has yet to count.
Outlier outlier_of(const LoggedOp& run, OpId id, const PathPosition& end, NodeId node) {
  const Stall what{CauseKind::op, node, node, run.duration_ns, run.typical_ns};
  Outlier outlier{what, run.kind->id, id, end};
  if (excess_ns(what) >= kLeastJudgedNs) outlier.number = run.kind->ended_runs() + 1;
  return outlier;
}

// For as long as a ring's entry.
template <class T>
std::shared_ptr<T> kept(T value) {
  return std::allocate_shared<T>(SlotAllocator<T>(), std::move(value));
}

}  // namespace

[[gnu::hot]] void encode_sender(const Origin& end, PathSummaryStream& stream, ByteWriter& out) {
  out.id(end.release.from.op);
  encode(end.at, out);
  stream.encode(end.summary, out);
}

[[gnu::hot]] Origin decode_sender(const Envelope& envelope, PathSummaryStream& stream,
                                  ByteReader& in, PathSummary& likely) {
  const auto sender = in.id<OpId>();
  const Nanos transit_ns = envelope.bracket->transit_ns(decode_peer_time(in), envelope.received);
  return {{DelayedBy::message, {envelope.from, sender}},
          envelope.received,
          transit_ns,
          stream.decode(in, likely),
          envelope.far,
          envelope.held_up_ns(transit_ns)};
}

[[gnu::hot]] void OpFootprint::prefetch_all() const {
  prefetch(entry);
  prefetch(kind, kUsualKindBytes);
  prefetch(tracer, sizeof(Tracer) - sizeof(RecentMail) - sizeof(WorkerLog));
  prefetch(holder, sizeof(Tracer::Holder));
  if (!workers.empty()) prefetch(workers.data(), workers.size());
}

Tracer::Tracer(std::size_t ring_ops, Typicals& typicals, Names& names,
               const GenerationStarts& starts, NodeId self)
    : typicals_(typicals),
      names_(names),
      starts_(starts),
      self_(self),
      ring_(ring_ops),
      seldom_(std::make_unique<Seldom>(ring_ops, starts, self)) {}

Kind& Tracer::kind(std::string_view name, std::string_view source) {
  return kind(kind_id(name), Label(name, source));
}

Kind& Tracer::kind(KindId id, const Label& label) {
  auto& kinds = seldom_->kinds;
  if (const auto found = kinds.find(id); found != kinds.end()) return *found->second;
  const std::shared_ptr<Kind> fresh =
      kinds.size() < kMostHotKinds
          ? std::allocate_shared<Kind>(HotAllocator<Kind>(), id, label, typicals_, self_)
          : std::make_shared<Kind>(id, label, typicals_, self_);
  kinds.emplace(id, fresh);
  names_.define(raw(id), label);
  return *fresh;
}

const Kind* Tracer::find_kind(KindId id) const {
  const auto found = seldom_->kinds.find(id);
  return found == seldom_->kinds.end() ? nullptr : found->second.get();
}

Kind* Tracer::kind_ended_by(const Origin& origin) {
  const RingEntry* entry = origin.ends_op() ? ring_.find(origin.release.from.op) : nullptr;
  return entry != nullptr ? seldom_->kinds.at(entry->kind->id).get() : nullptr;
}

Kind& Tracer::unjudged(std::string_view name) {
  Kind& found = kind(name);
  found.judged = false;
  return found;
}

Origin Tracer::as_op(Origin origin, Post& post) {
  if (origin.ends_op()) return origin;
  const LocalTime now = post.now();
  return record(unjudged("(no op)"), origin, now, now);
}

void Tracer::add_outliers(const Stalls& stalls, OpId before, PathSummary& summary) {
  for (const Stall& stall : stalls.all()) {
    add_outlier({stall, {}, before, summary.end}, summary);
  }
}

Origin Tracer::origin_of(BarrierId barrier, const Trigger& trigger) {
  const Descent& descent = trigger.descent;
  likely_summary_ = descent.summary;
  const auto [generation, ready_last] = descent.held_by.value_or(
      Descent::Earlier{trigger.generation, BarrierOutcome::decode(trigger.outcome).ready_last});
  Origin origin{{DelayedBy::barrier, ready_last, barrier, generation},
                trigger.at - descent.late_ns,
                descent.elapsed_ns,
                descent.summary};
  add_stalls(descent.up, descent.down, origin);
  return origin;
}

void Tracer::add_stalls(const Stalls& up, const Stalls& down, Origin& origin) {
  if (up.all().empty() && down.all().empty()) return;
  origin.release.stalls = kept(WaitStalls{up, down});
  origin.summary.end.at_ns += origin.elapsed_ns;
  add_outliers(down, origin.release.from.op, origin.summary);
  origin.summary.end.at_ns -= origin.elapsed_ns;
}

Origin Tracer::record(Kind& kind, const Origin& ready, LocalTime began, LocalTime ended,
                      Nanos earlier_ns) {
  PathSummary summary = add_link(kind, kind.waits, ready, nullptr, {}, began, ended, earlier_ns);
  return {{DelayedBy::event, {self_, ring_.newest()}}, ended, 0, std::move(summary)};
}

Origin Tracer::record_so_far(Kind& kind, const Origin& ready, LocalTime began, LocalTime now) {
  const bool judged = std::exchange(kind.judged, false);
  Origin end = record(kind, ready, began, now);
  kind.judged = judged;
  return end;
}

Origin Tracer::record_wait(Kind& kind, WaitJudge& judge, const Origin& ready, LocalTime now) {
  PathSummary summary = add_link(kind, judge, ready, nullptr, {}, now, now);
  return {{DelayedBy::event, {self_, ring_.newest()}}, now, 0, std::move(summary)};
}

[[gnu::hot]] void Tracer::record_on(std::size_t worker, Kind& kind, const Origin& ready,
                                    LocalTime began, LocalTime ended) {
  ready.summary.prefetch_outliers();
  alone_.first = nullptr;
  Origin& end = end_on(worker);
  Holder& holder = holders_[worker];
  end.release.by = DelayedBy::event;
  try {
    std::optional<Hog> hog = worker_log_.end(worker, ready.at, ended);
    // An op that queues as long anyway lost nothing: the worker would have gone to another.
    const Nanos queued_ns = began - ready.at;
    if (hog && queued_ns <= std::ranges::min(kind.queued_ns) + WorkerLog::kLeastCostNs) hog.reset();
    if (!hog) kind.queued_ns = {kind.queued_ns[1], queued_ns};
    end.summary = add_link(kind, kind.waits, ready, &holder, hog, began, ended);
    end.release.from = {self_, ring_.newest()};
  } catch (...) {
    end.at = ended;
    throw;
  }
  holder.began = began;
  end.at = ended;
}

[[gnu::hot]] Nanos BranchExcess::news_ns(Nanos excess_ns, const GenerationStarts& starts) {
  if (excess_ns == seen_ns_ && excess_ns == previous_ns_) return 0;
  // A node that hears of no trigger takes each run for a generation.
  if (starts.empty() || starts.latest_ns != previous_start_ns_) seen_ns_ = previous_ns_;
  previous_ns_ = excess_ns;
  previous_start_ns_ = starts.latest_ns;
  return excess_ns - seen_ns_;
}

// An op that queued has two branches, whose paths mostly part not far back. So the difference of
// their excess is what happened on one alone.
[[gnu::hot]] const PathSummary& Tracer::add_link(Kind& kind, WaitJudge& waits, const Origin& ready,
                                                 Holder* holder, std::optional<Hog> hog,
                                                 LocalTime began, LocalTime ended,
                                                 Nanos earlier_ns) {
  Stalls stalls;
  if (ready.release.by == DelayedBy::message) {
    kind.waits.carried(ready.release.from.node, ready.far, ready.elapsed_ns, ready.held_up_ns,
                       stalls);
  }
  const Nanos ready_excess_ns = ready.summary.end.excess_ns;
  const Nanos new_excess_ns = kind.precondition_excess.news_ns(ready_excess_ns, starts_);
  const bool queued = holder != nullptr && holder->end.at > ready.at;
  bool by_worker = false;
  bool only_reordered = false;
  const PathSummary& before = !queued             ? ready.summary
                              : holder->as_holder ? *holder->as_holder
                                                  : holder->end.summary;
  if (queued) {
    const Nanos lead_ns = ready_excess_ns - before.end.excess_ns;
    // What the kind had seen in an earlier generation is no reason for this one to be late.
    Nanos late_ns = std::min(lead_ns, std::max<Nanos>(new_excess_ns, 0));
    // But another barrier may not have seen it yet. So it stays on the path, unless that would hide
    // a newer delay.
    const Nanos worker_news_ns = kind.worker_excess.news_ns(before.end.excess_ns, starts_);
    if (lead_ns >= kLeastJudgedNs && starts_.size() > 1 && worker_news_ns < kLeastJudgedNs)
      late_ns = lead_ns;
    for (const Stall& stall : stalls.all()) late_ns += excess_ns(stall);
    // The precondition is to blame if without its excess the op would have had the worker first.
    by_worker = late_ns <= 0 || ready.at - late_ns > holder->began;
    if (hog && (!by_worker || hog->cost_ns <= std::max(late_ns, -lead_ns - hog->charged_ns)))
      hog.reset();
    by_worker = by_worker && !hog;
    only_reordered = !by_worker && holders_.size() == 1 && ready.at - late_ns >= holder->busy_since;
  } else {
    hog.reset();
    if (holder != nullptr) holder->busy_since = ready.at;
  }
  Stalls held;
  waits.held(began - (queued ? holder->end.at : ready.at), held);
  stalls.add(held);

  LoggedOp& entry = ring_.add();
  const auto fill_by_worker = [&](LoggedOp& link) {
    fill(link, kind, holder->end, before, held, {}, began, ended);
    link.release.by = DelayedBy::worker;
  };
  by_worker ? fill_by_worker(entry)
            : fill(entry, kind, ready, ready.summary, stalls, hog, began, ended, earlier_ns);
  if (only_reordered) {
    auto link = kept(RingEntry{ring_.newest()});
    LoggedOp logged;
    fill_by_worker(logged);
    holder->as_holder = logged.summary;
    logged.move_to(*link);
    WaitStalls all = entry.release.stalls ? *entry.release.stalls : WaitStalls{};
    all.as_holder = std::move(link);
    entry.release.stalls = kept(std::move(all));
  } else if (holder != nullptr) {
    holder->as_holder.reset();
  }
  const PathSummary& summary = entry.summary;
  if (!kind.judged) return summary;
  kind.has_run = true;
  if (entry.unusual && entry.duration_ns - entry.typical_ns >= kLeastJudgedNs) {
    seldom_->long_runs.add(outlier_of(entry, ring_.newest(), summary.end, self_));
  }
  typicals_.add(kind.durations, entry.duration_ns + earlier_ns);
  if (entry.typical_ns == RingEntry::kUnknown)
    kind.early_ns[kind.early_runs++ % kind.early_ns.size()] = static_cast<float>(entry.duration_ns);
  const bool had_op = holder != nullptr && holder->end.release.from.op != OpId{};
  ++kind.totals.runs;
  count_work(kind, had_op ? holder->end.at : last_end_.value_or(began), began, ended);
  return summary;
}

[[gnu::hot]] void Tracer::count_work(Kind& kind, LocalTime idle_since, LocalTime began,
                                     LocalTime ended) {
  kind.totals.work_ns += std::max<Nanos>(ended - began, 0);
  kind.totals.wait_ns += std::max<Nanos>(began - idle_since, 0);
  last_end_ = std::max(last_end_.value_or(ended), ended);
}

[[gnu::hot]] void Tracer::fill(LoggedOp& entry, Kind& kind, const Origin& origin,
                               const PathSummary& before, const Stalls& stalls,
                               const std::optional<Hog>& hog, LocalTime began, LocalTime ended,
                               Nanos earlier_ns) {
  PathSummary& summary = entry.summary = before;
  entry.kind = &kind;
  entry.duration_ns = ended - began;
  entry.wait_ns = std::max<Nanos>(0, origin.elapsed_ns + (began - origin.at));
  entry.release = origin.release;
  ++summary.end.depth;
  summary.end.at_ns += entry.wait_ns;
  if (!stalls.all().empty() || hog) add_wait(stalls, hog, entry);
  summary.end.at_ns += entry.duration_ns;

  const std::optional<Baseline> baseline = typicals_.baseline(kind.durations);
  entry.typical_ns = baseline ? baseline->median_ns : RingEntry::kUnknown;
  entry.unusual = baseline && baseline->unusual(entry.duration_ns);
  if (baseline && earlier_ns > 0) {
    // A typical time of zero is a hog's.
    entry.typical_ns = std::max<Nanos>(baseline->median_ns - earlier_ns, 1);
    entry.unusual = baseline->unusual(entry.duration_ns - entry.typical_ns + baseline->median_ns);
  }
  if (entry.unusual) add_outlier(outlier_of(entry, ring_.newest(), summary.end, self_), summary);
}

std::optional<Nanos> Tracer::path_time_ns(LocalTime time) const {
  const auto latest =
      std::ranges::max_element(holders_, {}, [](const Holder& one) { return one.end.at; });
  if (latest == holders_.end() || latest->end.release.from.op == OpId{}) return std::nullopt;
  return latest->end.summary.end.at_ns + (time - latest->end.at);
}

std::vector<RingEntry> Tracer::unended_runs(LocalTime now) const {
  const std::optional<Nanos> now_ns = path_time_ns(now);
  if (!now_ns) return {};
  std::vector<RingEntry> runs;
  for (const auto& [kind, began] : worker_log_.running()) {
    runs.push_back({OpId{raw(ring_.newest()) + 1}, find_kind(kind), now - began});
    runs.back().summary.end.at_ns = *now_ns;
  }
  return runs;
}

std::optional<Outlier> Tracer::unended_run(const Kind& kind, LocalTime now) const {
  LocalTime began = alone_.first == &kind ? alone_.second : LocalTime::never();
  for (const auto& [running, since] : worker_log_.running()) {
    if (running == kind.id) began = std::min(began, since);
  }
  const std::optional<Nanos> now_ns = path_time_ns(now);
  if (began > now || !now_ns) return std::nullopt;
  const Nanos typical_ns = kind.durations.baseline().value_or(Baseline{}).median_ns;
  return Outlier{.what = {CauseKind::op, self_, self_, now - began, typical_ns},
                 .kind = kind.id,
                 .end = {.at_ns = *now_ns},
                 .number = kind.ended_runs() + 1};
}

void Tracer::take_totals(TotalsWindow& window) {
  for (const auto& [id, held] : seldom_->kinds) {
    Kind& kind = *held;
    if (kind.totals.runs == 0) continue;
    OpTotals& row = window.rows.emplace_back(std::exchange(kind.totals, {}));
    kind.taken_runs += row.runs;
    row.node = self_;
    row.op = static_cast<std::uint32_t>(window.ops.size());
    window.ops.push_back(kind.label);
    const std::optional<Baseline>& baseline = kind.durations.baseline();
    window.spreads_ns.push_back(baseline ? std::optional(baseline->spread_ns) : std::nullopt);
  }
  if (window.rows.empty()) window = {window.from_ns, window.to_ns, {{}}, {{self_}}, {{}}};
}

void Tracer::add_wait(const Stalls& stalls, const std::optional<Hog>& hog, LoggedOp& entry) {
  PathSummary& summary = entry.summary;
  add_outliers(stalls, entry.release.from.op, summary);
  if (hog) {
    const Stall what{CauseKind::op, self_, self_, hog->cost_ns};
    add_outlier({what, hog->kind, ring_.newest(), summary.end}, summary);
    ++summary.end.depth;  // It is a link of its own in the chain.
  }
  WaitStalls all = entry.release.stalls ? *entry.release.stalls : WaitStalls{};
  all.rest.add(stalls);
  all.hog = hog;
  entry.release.stalls = kept(std::move(all));
}

void Tracer::arrived(OpId op, std::optional<OpId> instead) {
  ring_.count_arrival(op, 1);
  instead ? ring_.count_arrival(*instead, -1) : ring_.count_open(1);
}

}  // namespace lastin
