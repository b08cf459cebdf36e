#include "query/steps/derived_steps.h"

#include <fmt/format.h>
#include <unistd.h>

#include <deque>
#include <future>
#include <thread>

#include "query/read/spare_cores.h"
#include "query/read/sweep.h"

namespace lastin::query {
namespace {

// A shorter run is read whole in about a tenth of a second, and leaves no files.
constexpr std::uint64_t kLeastIndexedGenerations = 50'000;
// Steps of so many generations each are far quicker to read from a file than to work out again.
constexpr std::uint64_t kLeastCachedStepGenerations = 32;
constexpr auto kBetweenLooks = std::chrono::milliseconds(100);
constexpr auto kBetweenIndexFiles = std::chrono::milliseconds(2'000);

std::string key_of(const StepRule& rule) {
  return fmt::format("{} {} {} {} {} {} {} {} {} {} {} {}", rule.loop.doubt,
                     rule.members.to_string(), rule.marks, rule.barrier, raw(rule.from),
                     rule.loop.once.name(), rule.loop.begins.name(), rule.loop.at_top,
                     rule.loop.steps,
                     rule.timed_rank ? 2 + raw(*rule.timed_rank)
                     : rule.named    ? 1
                                     : 0,
                     raw(rule.first), rule.step_effort);
}

std::string encode_entries(const std::vector<Entry>& entries) {
  ByteWriter out;
  for (const Entry& entry : entries) {
    out.id(entry.kind);
    out.id(entry.first);
    out.varint(entry.count);
    out.text(entry.bytes);
  }
  return out.str();
}

std::vector<Entry> decode_entries(std::string_view bytes) {
  std::vector<Entry> entries;
  for (ByteReader in(bytes); !in.done();) {
    entries.push_back(
        {in.id(EntryKind::dropped), in.id<Generation>(), in.varint(), std::string(in.text())});
  }
  return entries;
}

// Calls make(block) for the span's blocks on all cores, and take(result) in their order. Once that
// gives false, no further block is begun.
void in_blocks(const StepCutter& cutter, Span span, auto make, auto take) {
  std::deque<std::future<decltype(make(StepRange{}))>> making;
  for (Span rest = span; !rest.empty() || !making.empty(); making.pop_front()) {
    while (!rest.empty() && making.size() < 2 * reading_threads()) {
      const StepRange block = cutter.block_of(rest.from);
      // The default policy does without a thread if it can have none.
      const bool alone = rest.from == span.from && block.end >= span.end;
      making.push_back(std::async(
          alone ? std::launch::deferred : std::launch::async | std::launch::deferred, make, block));
      rest.from = block.end;
    }
    if (!take(making.front().get())) rest = {};
  }
}

// On a terminal, and only while the work goes on.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() {
    if (shown_) std::fputs("\r\033[K", stderr);
  }
  void show(std::uint64_t step, std::uint64_t last) {
    shown_ = isatty(STDERR_FILENO) != 0;
    if (shown_) fmt::print(stderr, "\rlastin: indexing the run's steps, at {} of {}", step, last);
  }

 private:
  bool shown_ = false;
};

}  // namespace

Entry entry_of(const CutPart& part) {
  const bool saved = part.dropped.empty();
  return {saved ? EntryKind::batch : EntryKind::dropped, part.steps.first,
          part.steps.end - part.steps.first, saved ? encode_columns(part.saved) : part.dropped};
}

DerivedSteps::DerivedSteps(Reader& reader, const RunInfo& run,
                           std::shared_ptr<const StoredRun> saved, StepRule rule)
    : reader_(reader), rule_(std::move(rule)), cache_(run, key_of(rule_)) {
  const std::string suffix = rule_.name.empty() ? "" : '@' + rule_.name;
  name_ = std::string(kStep) + suffix;
  log_.info = {std::string(kStepsLog) + suffix, rule_.members};
  log_.id = {run.id, BarrierId{hash_name(log_.info.name)}};
  const Clock::time_point began = Clock::now();
  view_ = look(std::move(saved));
  rest_after(began);
  log_ = view_->progress.log;
}

std::shared_ptr<const DerivedSteps::View> DerivedSteps::look(
    std::shared_ptr<const StoredRun> saved) {
  auto seen = std::make_shared<View>(View{.run = std::move(saved)});
  seen->cutter = StepCutter::of(*seen->run, rule_,
                                {[&] { return cache_.get("memo").value_or(""); },
                                 [&](std::string_view bytes) { cache_.put("memo", bytes); }});
  const StepRange bounds = seen->cutter->bounds();
  Progress& progress = seen->progress = seen->run->progress();
  progress.log = log_;
  progress.log.info.first = bounds.first;
  progress.end = seen->cutter->complete_end(
      [&](StepRange block, Generation end) { return cut(*seen, block, end)->steps.end; });
  progress.saved = std::min(seen->cutter->count() + 1, progress.end - bounds.first);
  if (progress.doubt.empty()) progress.doubt = seen->cutter->doubt();
  return seen;
}

void DerivedSteps::rest_after(Clock::time_point look_began) {
  const Clock::time_point now = Clock::now();
  stale_ = now + std::max<Clock::duration>(kBetweenLooks, 4 * (now - look_began));
}

std::shared_ptr<const DerivedSteps::View> DerivedSteps::view() {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

Progress DerivedSteps::progress() {
  const std::lock_guard lock(view_mutex_);
  if (const Clock::time_point now = Clock::now(); !view_->run->closed && now >= stale_.load()) {
    const auto saved = std::make_shared<const StoredRun>(reader_, log_.id.run);
    later_doubt_ = saved->progress().doubt;
    if (saved->holds_all_of(*view_->run)) {
      auto later = look(saved);
      if (later->progress.end >= view_->progress.end) view_ = std::move(later);
    }
    rest_after(now);
  }
  Progress progress = view_->progress;
  if (progress.doubt.empty()) progress.doubt = later_doubt_;
  return progress;
}

Progress DerivedSteps::wait_for(Generation step, Nanos timeout_ns) {
  const Clock::time_point limit = Clock::now() + std::chrono::nanoseconds(timeout_ns);
  for (const bool was_over = progress().over;; std::this_thread::sleep_until(stale_.load())) {
    Progress now = progress();
    const bool settled = step < now.end;
    if (!settled && !view()->run->closed && Clock::now() < limit) continue;
    // A launcher may leave its note while an agent, on another host, still writes.
    now.over = now.doubt.empty() &&
               (now.closed || (!settled && (was_over || saved_run()->has_stayed_silent())));
    return now;
  }
}

std::optional<Generation> DerivedSteps::unfinished() {
  const std::shared_ptr<const View> seen = view();
  return seen->run->cut_short ? seen->cutter->unfinished(seen->progress.end) : std::nullopt;
}

bool DerivedSteps::is_filed(const View& seen, StepRange block) {
  const std::uint64_t generations = seen.run->progress().saved;
  return block.end < seen.cutter->final_end() && generations >= kLeastIndexedGenerations &&
         generations / kLeastCachedStepGenerations >= seen.cutter->count();
}

std::shared_ptr<const CutBlock> DerivedSteps::cut(const View& seen, StepRange block,
                                                  Generation end) {
  const auto make = [&] {
    const std::string file = std::to_string(raw(block.first));
    // Another reader may have seen more of a live run.
    const std::optional<std::string> filed =
        is_filed(seen, block) && block.end < end ? cache_.get(file) : std::nullopt;
    CutBlock made{.entries = decode_entries(filed.value_or(""))};
    if (!filed) {
      for (const CutPart& part : seen.cutter->cut(block)) made.entries.push_back(entry_of(part));
    }
    made.steps = {block.first, made.entries.empty() ? block.first : made.entries.back().end()};
    if (is_filed(seen, block) && !filed && made.steps.end == block.end)
      cache_.put(file, encode_entries(made.entries));
    return made;
  };
  const StepRange wanted{block.first, std::min(block.end, end)};
  if (block.first < seen.cutter->final_end()) return blocks_.recall_or_make(wanted, make);
  const std::shared_ptr<const CutBlock> kept = blocks_.recall(wanted);
  return kept ? kept : std::make_shared<const CutBlock>(make());
}

void DerivedSteps::prepare(std::span<const Generation> steps) {
  const std::shared_ptr<const View> seen = view();
  const Span lasting{log_.info.first, std::min(seen->progress.end, seen->cutter->final_end())};
  on_spare_cores(steps.size(), [&](std::size_t i) {
    if (lasting.holds(steps[i])) cut(*seen, seen->cutter->block_of(steps[i]), seen->progress.end);
  });
}

std::optional<Entry> DerivedSteps::entry(Generation step) {
  if (step >= view()->progress.end) return std::nullopt;
  std::optional<Entry> found;
  read(step, step + 1, [&](const Entry& entry) { found = entry; });
  return found;
}

void DerivedSteps::read(Generation from, Generation end, const Reader::Visit& visit) {
  const std::shared_ptr<const View> seen = view();
  from = std::max(from, log_.info.first);
  end = std::min(end, seen->progress.end);
  if (from >= end) return;
  const auto visit_block = [&](const CutBlock& block) {
    auto entry = std::ranges::upper_bound(block.entries, from, {}, &Entry::end);
    for (; entry != block.entries.end() && entry->first < end; ++entry) visit(*entry);
  };
  if (const auto kept = blocks_.recall({from, end})) return visit_block(*kept);
  in_blocks(
      *seen->cutter, {from, end},
      [&](StepRange block) { return cut(*seen, block, seen->progress.end); },
      [&](const std::shared_ptr<const CutBlock>& block) { return visit_block(*block), true; });
}

// Steps that nobody keeps are not encoded, only to be decoded again.
StepIndex::Sums DerivedSteps::sum_up(const View& seen, StepRange block, Span wanted) {
  wanted = wanted.within({block.first, block.end});
  if (!is_filed(seen, block)) return StepIndex::sum_up(seen.cutter->cut(block), wanted);
  const std::shared_ptr<const CutBlock> filed = cut(seen, block, seen.progress.end);
  std::vector<CutPart> parts;
  for (const Entry& entry : filed->entries) {
    if (entry.kind == EntryKind::batch)
      parts.push_back({{entry.first, entry.end()}, decode_entry(entry, Detail::with_chains)});
  }
  return StepIndex::sum_up(parts, wanted);
}

// Readers that do this at the same time take turns, and each goes on from the furthest.
void DerivedSteps::extend_index(Generation end) {
  // After an error, the next call begins again from the file.
  StepIndex index = std::exchange(index_, std::nullopt).value_or(StepIndex(log_.info.first));
  const std::shared_ptr<const View> seen = view();
  ProgressLine line;
  while (index.end() < end) {
    const Fd turn = cache_.take_turn();
    if (const std::optional<std::string> filed = cache_.get("index")) {
      if (StepIndex other = StepIndex::decode(*filed); other.end() > index.end()) {
        index = std::move(other);
        continue;
      }
    }
    const Span rest{index.end(), end};
    in_blocks(
        *seen->cutter, rest, [&](StepRange block) { return sum_up(*seen, block, rest); },
        [&, due = Clock::now() + kBetweenIndexFiles](StepIndex::Sums sums) {
          index.add(std::move(sums));
          return Clock::now() < due;
        });
    if (index.end() < end) line.show(raw(index.end()), raw(end));
    cache_.put("index", index.encode());
  }
  index_ = std::move(index);
}

std::vector<StoredSummary> DerivedSteps::summaries(Block first, std::uint64_t count) {
  const std::shared_ptr<const View> seen = view();
  if (seen->run->progress().saved < kLeastIndexedGenerations) return {};
  const std::lock_guard lock(index_mutex_);
  // A short range late in the run is quicker to read than all before it.
  const bool is_far = first.first() - log_.info.first > kBlockChildren * count * first.size();
  if (!index_ && is_far && !cache_.get("index")) return {};
  extend_index(Block::holding(std::min(seen->progress.end, seen->cutter->final_end()), 0).first());
  return index_.value().summaries(first, count);
}

bool DerivedSteps::may_have_files(Block block) {
  const std::lock_guard lock(index_mutex_);
  return !index_ || index_->may_have_files(block);
}

}  // namespace lastin::query
