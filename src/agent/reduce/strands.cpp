#include "agent/reduce/strands.h"

#include <algorithm>

namespace lastin::agent {
namespace {

// For walks, which seldom go further back.
constexpr std::size_t kMostRunsOfAStrand = 4'096;

}  // namespace

std::optional<std::uint64_t> Strand::number_of(std::uint64_t generation) const {
  if (generation < first_) return generation;
  const auto run = std::ranges::upper_bound(latest_, generation, {}, &Run::end);
  if (run == latest_.end() || generation < run->first) return std::nullopt;
  return generation + run->shift;
}

void Strand::add(Rows rows) {
  rows.drop_before(passed_);
  held_.push_back(std::move(rows));
}

void Strand::skip_to(std::uint64_t end) {
  entered_ = passed_ = end;
  held_.clear();
  ties_passed_ = 0;
}

std::optional<Rows> Strand::take(std::uint64_t end) {
  if (held_.empty()) return std::nullopt;
  const Rows& oldest = held_.front();
  Rows some{std::clamp(oldest.first, passed_, end)};
  some.jump_reason = oldest.jump_reason;
  for (passed_ = some.first; passed_ < std::min(end, oldest.end()); ++passed_) {
    const Row& row = some.rows.emplace_back(oldest.rows[passed_ - oldest.first]);
    const auto ties = std::span(oldest.ties).subspan(ties_passed_, row.ties);
    some.ties.insert(some.ties.end(), ties.begin(), ties.end());
    ties_passed_ += row.ties;
  }
  if (passed_ >= oldest.end()) {
    held_.pop_front();
    ties_passed_ = 0;
  }
  return some;
}

void Strands::on_entered(const std::shared_ptr<Strand>& strand, std::uint64_t end) {
  if (end <= strand->entered_) return;
  const Strand::Run run{strand->entered_, end, entered_ - strand->entered_};
  entered_ += end - run.first;
  strand->entered_ = end;
  order_.emplace_back(strand, run);
  std::deque<Strand::Run>& latest = strand->latest_;
  latest.push_back(run);
  while (latest.size() > kMostRunsOfAStrand && latest.front().end <= strand->passed_) {
    latest.pop_front();
  }
}

void Strands::take_back(Strand& strand) {
  // If another thread has entered one since, the strand's next generation fills the place.
  if (order_.empty() || order_.back().first.get() != &strand) return;
  if (order_.back().second.first == order_.back().second.end) return;
  --entered_;
  strand.entered_ = strand.latest_.back().end = --order_.back().second.end;
}

void Strands::abandon() {
  for (const auto& [strand, run] : order_) strand->skip_to(strand->entered_);
  order_.clear();
}

void Strands::pass_on(const std::function<void(const Rows&, std::uint64_t, std::uint64_t)>& take) {
  for (; !order_.empty(); order_.pop_front()) {
    const auto& [strand, run] = order_.front();
    while (strand->passed_ < run.end) {
      const std::optional<Rows> rows = strand->take(run.end);
      if (!rows) return;
      take(*rows, strand->communicator_, run.shift);
    }
  }
}

}  // namespace lastin::agent
