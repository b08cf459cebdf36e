#include "steps/early_begin.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <utility>

namespace lastin {
namespace {

// Together they are fewer than the steps that any block learns from.
constexpr int kTurnsOfUsualCall = 2;
constexpr std::size_t kTurnsOfUsualWork = 5;

// Whether two call paths part in one function, and the first at an earlier line of it.
bool is_written_before(std::string_view one, std::string_view other) {
  const auto shared = static_cast<std::size_t>(std::ranges::mismatch(one, other).in1 - one.begin());
  const std::size_t colon = one.substr(0, shared).find_last_not_of("0123456789");
  if (colon == std::string_view::npos || one[colon] != ':') return false;
  const auto line_in = [&](std::string_view path) {
    std::uint64_t line = 0;
    std::from_chars(path.data() + colon + 1, path.data() + path.size(), line);
    return line;
  };
  return line_in(one) > 0 && line_in(one) < line_in(other);
}

}  // namespace

EarlyBegin::EarlyBegin(const SavedRun& run, const StepRule& rule, const LoopCalls& calls)
    : run_(run), rule_(rule), calls_(calls) {
  const auto world = run.barriers.find("world");
  has_all_ranks_ = world != run.barriers.end() && world->second.members == rule.members;
}

void EarlyBegin::read_from(const LoopStretch& stretch, const SavedRows& rows) {
  if (std::exchange(stretch_, &stretch) != &stretch) found_.reset();
  rows_ = &rows;
}

// What came before the first turn was no step.
bool EarlyBegin::is_seldom(const Made& made) const {
  const int in_a_row = made.turn == turn_       ? made.before
                       : made.turn == turn_ - 1 ? made.before + 1
                                                : 0;
  return in_a_row < std::min<std::int64_t>(kTurnsOfUsualCall, turn_ - 1);
}

// Without known faults. Another component goes on during the output, and need not be waited for
// afterwards.
Nanos EarlyBegin::own_work_ns(const StepBuilder::Asked& asked) const {
  const Nanos faults_ns = asked.walked != nullptr ? faults_of(*asked.walked) : 0;
  const Nanos length_ns = asked.end_ns - asked.start_ns - faults_ns;
  if (has_all_ranks_) return length_ns;
  if (asked.walked == nullptr || asked.walked->chains.empty()) return 0;
  Nanos own_ns = 0;
  for (const Link& link : asked.walked->chains.front().links) {
    if (!rule_.members.contains(link.node)) break;
    own_ns += link.duration_ns;
  }
  return std::min(own_ns, length_ns);
}

// The least, since delays and periodic work only add to it.
std::optional<Nanos> EarlyBegin::least_work_ns() const {
  if (std::ssize(work_ns_) - std::ranges::count(work_ns_, std::optional<Nanos>()) < 2) return {};
  return std::ranges::min(work_ns_, {}, [](auto one) { return one.value_or(INT64_MAX); });
}

void EarlyBegin::look_ahead(const StepBuilder::Asked& from, LoopCut cut) {
  const std::optional<Nanos> usual_ns = least_work_ns();
  if (!usual_ns || *usual_ns < kLeastStepExcessNs) return;
  std::vector<Nanos> lengths_ns{from.end_ns - from.start_ns};
  std::vector<Label> calls{from.call};
  std::optional<Generation> step;
  bool goes_on = true;
  Nanos last_ns = from.end_ns;
  const auto take = [&](const Label& call, Nanos end_ns, Generation /*at*/, const Record* walked) {
    lengths_ns.push_back(end_ns - std::exchange(last_ns, end_ns));
    calls.push_back(call);
    step = cut.take(calls_.role_of(call.name()), end_ns, walked);
    const auto site = site_of_.find(call.hash());
    goes_on = !step && (site == site_of_.end() || is_seldom(made_[site->second]));
  };
  const auto read = [&](const SavedRows& rows) {
    for (std::size_t row = rows.begin; row < rows.end && goes_on; ++row)
      each_call({rows.columns, row, row + 1}, take);
    return goes_on;
  };
  const RecordColumns& columns = rows_->columns;
  if (read({columns, from.generation + 1 - columns.first, rows_->end})) {
    run_.read(stretch_->barrier, columns.first + rows_->end, stretch_->end, Detail::without_chains,
              {read, [](const auto&... /*dropped*/) { return false; }});
  }
  const Nanos lacking_ns = *usual_ns - lengths_ns.back();
  if (!step || 2 * lacking_ns < *usual_ns) return;
  const auto skipped =
      std::ranges::find_if(
          calls,
          [&](const Label& call) { return is_written_before(call.name(), calls.back().name()); }) -
      calls.begin();
  if (skipped == std::ssize(calls) ||
      4 * std::reduce(lengths_ns.begin() + skipped, lengths_ns.end() - 1) < 3 * lacking_ns) {
    return;
  }
  found_ = {from.generation + static_cast<std::uint64_t>(skipped), *step};
}

std::optional<Generation> EarlyBegin::take(const StepBuilder::Asked& asked, const LoopCut& cut,
                                           bool began) {
  if (rule_.loop.at_top || !rule_.tail.empty()) return std::nullopt;
  if (began) {
    // The first may hold the set-up.
    const bool tells = !after_seldom_ && turn_ > 0;
    // Only a chain tells a component's own work, and long generations may be sampled.
    if (has_all_ranks_ || asked.walked != nullptr || asked.end_ns - asked.start_ns < kMilli)
      work_ns_.push_back(tells ? std::optional(own_work_ns(asked)) : std::nullopt);
    if (work_ns_.size() > kTurnsOfUsualWork) work_ns_.pop_front();
    ++turn_;
  }
  if (asked.site >= made_.size()) made_.resize(asked.site + 1);
  Made& made = made_[asked.site];
  if (made.turn < 0) site_of_[asked.call.hash()] = asked.site;
  if (made.turn != turn_)
    made = {turn_, made.turn == turn_ - 1 ? std::min(made.before + 1, kTurnsOfUsualCall) : 0};
  const bool seldom = !began && is_seldom(made);
  if (!std::exchange(after_seldom_, seldom) && seldom) look_ahead(asked, cut);
  if (!found_ || found_->generation != asked.generation) return std::nullopt;
  return std::exchange(found_, std::nullopt)->step;
}

}  // namespace lastin
