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
constexpr std::size_t kMostBlocksKept = 256;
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

std::shared_ptr<const DerivedSteps::CutBlock> DerivedSteps::recall(StepRange steps) {
  const std::lock_guard lock(blocks_mutex_);
  const auto kept = std::ranges::find_if(blocks_, [&](const auto& block) {
    return block->steps.first <= steps.first && steps.end <= block->steps.end;
  });
  if (kept == blocks_.end()) return nullptr;
  blocks_.splice(blocks_.begin(), blocks_, kept);
  return *kept;
}

std::shared_ptr<const DerivedSteps::CutBlock> DerivedSteps::cut(const View& seen, StepRange block,
                                                                Generation end) {
  if (auto kept = recall({block.first, std::min(block.end, end)})) return kept;
  const std::uint64_t generations = seen.run->progress().saved;
  const Generation final_end = seen.cutter->final_end();
  const bool is_filed = block.end < final_end && generations >= kLeastIndexedGenerations &&
                        generations / kLeastCachedStepGenerations >= seen.cutter->count();
  const std::string file = std::to_string(raw(block.first));
  // Another reader may have seen more of a live run.
  const std::optional<std::string> filed =
      is_filed && block.end < end ? cache_.get(file) : std::nullopt;
  CutBlock made{.entries = decode_entries(filed.value_or(""))};
  if (!filed) {
    for (const CutPart& part : seen.cutter->cut(block)) made.entries.push_back(entry_of(part));
  }
  made.steps = {block.first, made.entries.empty() ? block.first : made.entries.back().end()};
  if (is_filed && !filed && made.steps.end == block.end)
    cache_.put(file, encode_entries(made.entries));
  if (block.first >= final_end) return std::make_shared<const CutBlock>(std::move(made));
  const std::lock_guard lock(blocks_mutex_);
  blocks_.remove_if([&](const auto& kept) { return kept->steps.first == block.first; });
  if (blocks_.size() == kMostBlocksKept) blocks_.pop_back();
  return blocks_.emplace_front(std::make_shared<const CutBlock>(std::move(made)));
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
  if (const auto kept = recall({from, end})) return visit_block(*kept);
  std::deque<std::future<std::shared_ptr<const CutBlock>>> cutting;
  for (Generation next = from; next < end || !cutting.empty(); cutting.pop_front()) {
    while (next < end && cutting.size() < 2 * reading_threads()) {
      const StepRange block = seen->cutter->block_of(next);
      // The default policy does without a thread if it can have none.
      const bool alone = next == from && block.end >= end;
      cutting.push_back(
          std::async(alone ? std::launch::deferred : std::launch::async | std::launch::deferred,
                     [this, &seen, block] { return cut(*seen, block, seen->progress.end); }));
      next = block.end;
    }
    visit_block(*cutting.front().get());
  }
}

// Readers that do this at the same time take turns, and each goes on from the furthest.
void DerivedSteps::extend_index(Generation end) {
  // After an error, the next call begins again from the file.
  StepIndex index = std::exchange(index_, std::nullopt).value_or(StepIndex(log_.info.first));
  struct Pause {};
  ProgressLine line;
  while (index.end() < end) {
    const Fd turn = cache_.take_turn();
    if (const std::optional<std::string> filed = cache_.get("index")) {
      if (StepIndex other = StepIndex::decode(*filed); other.end() > index.end()) {
        index = std::move(other);
        continue;
      }
    }
    try {
      read(index.end(), end, [&, due = Clock::now() + kBetweenIndexFiles](const Entry& entry) {
        if (index.add(entry, end) && Clock::now() > due) throw Pause();
      });
    } catch (const Pause&) {
      line.show(raw(index.end()), raw(end));
    }
    index.settle();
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

}  // namespace lastin::query
