#include "agent/facts/fact_recorder.h"

#include <utility>

namespace lastin::agent {
namespace {

// A reader finds a step by reading one range of counted generations. This takes a few milliseconds.
constexpr std::uint64_t kMostCountedRows = 131'072;
constexpr std::uint64_t kRowsForWalkedRecord = 64;

}  // namespace

void FactRecorder::began(Nanos time_ns) {
  if (std::exchange(told_start_, true)) return;
  news_.began_ns = std::max<Nanos>(time_ns, 1);
  due_ns_ = 0;
}

void FactRecorder::made(BarrierId barrier, const Label& call) {
  barriers_[barrier].call = call.name();
}

void FactRecorder::made_again(BarrierId barrier) {
  CommunicatorMade& made = barriers_[barrier];
  if (!std::exchange(made.again, true) && !made.barrier.empty()) news_.made.push_back(made);
}

void FactRecorder::open(BarrierId barrier, const BarrierInfo& info) {
  CommunicatorMade& made = barriers_[barrier];
  made.barrier = info.name;
  if (!made.call.empty()) news_.made.push_back(made);
  sink_().open(barrier, info);
}

// A range ends where dropped generations do, so that a reader knows the counts there.
FactRecorder::OpenCounts& FactRecorder::counts_at(BarrierId barrier, Generation first,
                                                  bool dropped) {
  OpenCounts& counts = counting_[barrier];
  if (counts.effort >= kMostCountedRows) due_ns_ = 0;
  if (counts.effort == 0 || counts.effort >= kMostCountedRows || counts.range.end != first ||
      (counts.ends_dropped && !dropped)) {
    finish(counts);
    counts = {{barriers_[barrier].barrier, first, first}};
  }
  counts.ends_dropped = dropped;
  return counts;
}

void FactRecorder::finish(OpenCounts& counts) {
  if (counts.effort == 0) return;
  counts.range.runs.assign(counts.runs.begin(), counts.runs.end());
  news_.counts.push_back(std::move(counts.range));
}

void FactRecorder::count(OpenCounts& counts, const Label& call, std::uint64_t runs) {
  const std::uint64_t hash = hash_name(call.name());
  if (told_calls_.insert(hash).second) news_.calls.emplace_back(call.name());
  counts.runs[hash] += runs;
  counts.effort += runs;
  counts.range.end = counts.range.end + runs;
}

void FactRecorder::count(OpenCounts& counts, const Record& record) {
  count(counts, record.call, 1);
  counts.effort += kRowsForWalkedRecord;
  counts.range.to_ns = record.triggered_ns;
}

void FactRecorder::append(BarrierId barrier, Record record) {
  count(counts_at(barrier, record.generation, false), record);
  sink_().append(barrier, std::move(record));
}

void FactRecorder::drop_unfinished(BarrierId barrier, const Record& record,
                                   const std::string& reason) {
  count(counts_at(barrier, record.generation, true), record);
  drop(barrier, record.generation, reason);
}

// An agent's walked generations have their rows' places and times too.
void FactRecorder::append(BarrierId barrier, RecordColumns columns) {
  OpenCounts& counts = counts_at(barrier, columns.first, false);
  std::vector<std::uint64_t> by_place(columns.places.size());
  for (const std::uint32_t place : columns.place) ++by_place[place];
  for (std::size_t place = 0; place < by_place.size(); ++place)
    count(counts, columns.places[place].call, by_place[place]);
  counts.effort += kRowsForWalkedRecord * columns.walked.size();
  counts.range.to_ns = columns.triggered_ns.back();
  sink_().append(barrier, std::move(columns));
}

std::optional<Facts> FactRecorder::take(Nanos now_ns, bool at_once) {
  if (now_ns < due_ns_ && !at_once) return std::nullopt;
  std::uint64_t rows = 0;
  for (auto& [barrier, counts] : std::exchange(counting_, {})) {
    rows += counts.runs.size();
    finish(counts);
  }
  due_ns_ = totals_window_end_ns(now_ns, rows);
  if (news_ == Facts()) return std::nullopt;
  news_.at_ns = now_ns;
  return std::exchange(news_, {});
}

void FactRecorder::save(Facts facts) {
  facts.in_outage = in_outage_;
  add_facts(std::string(kFactsLog), encode_facts(facts));
}

}  // namespace lastin::agent
