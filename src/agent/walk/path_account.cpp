#include "agent/walk/path_account.h"

#include <algorithm>
#include <array>
#include <utility>

#include "steps/main_loop.h"

namespace lastin::agent {
namespace {

// So few turns of an inner loop are a step's stages or tracers, and not steps between outputs.
constexpr std::uint64_t kMostStagesOfAStep = 4;
constexpr std::uint64_t kTurnsOfSeveralSolves = 512;
constexpr Nanos kLongestMeanTurnNs = 20 * kMilli;  // With the rest of its step.
constexpr double kWeightOfUndrawn = 0.01;

}  // namespace

bool PathAccount::has_steps_work(const Record& record, const Walked& walked,
                                 const PlaceAccount& place) {
  if (place.steps_work == nullptr) return false;
  double work_ns = 0;
  for (const PathShare& share : walked.shares.all()) {
    if (share.kind == PathKind::op && place.steps_work->has(share.op) && !place.usual.has(share.op))
      work_ns += share.path_ns;
  }
  return 4 * work_ns > SeldomWork::unexplained_ns(record);
}

// Tells a solver from steps as main_loop.h does. Null unless it is one.
const UsualPath* PathAccount::learn_lead_in(const Record& record, const Walked& walked,
                                            PlaceAccount& place, std::uint64_t call_before) {
  const std::uint64_t calls = calls_[call_before];
  const std::uint64_t turns = calls_[record.call.hash()];
  LeadIn& lead_in =
      place.lead_ins.try_emplace(call_before, LeadIn{calls - 1, turns, record.generation})
          .first->second;
  const std::uint64_t interval =
      record.generation - std::exchange(lead_in.latest, record.generation);
  if (std::exchange(lead_in.interval, interval) != interval && lead_in.count > 1) ++lead_in.uneven;
  ++lead_in.count;
  if (walked.whole) lead_in.usual.learn(walked.shares);
  if (lead_in.count < 2) return nullptr;
  const std::uint64_t mean_interval = (record.generation - lead_in.first) / (lead_in.count - 1);
  const std::uint64_t in_a_step = marks_.generations_in_a_step();
  if (in_a_step > 1 && 3 * mean_interval <= 4 * in_a_step) return &lead_in.usual;
  const Nanos turn_ns = record.usual_ns.value_or(0);
  if (4 * lead_in.count < 3 * (calls - lead_in.calls_before)) {
    // The solver may make the only collective.
    const bool outlasts_solves = in_a_step == 0 && turn_ns < kShortTurnNs && mean_interval > 1 &&
                                 record.duration_ns > turn_ns * static_cast<Nanos>(mean_interval);
    return outlasts_solves ? &lead_in.usual : nullptr;
  }
  if (marks_.count == 0 && turns - lead_in.turns_before <= kMostStagesOfAStep * (lead_in.count - 1))
    return &lead_in.usual;
  const bool short_turns =
      turn_ns < kShortTurnNs && 4 * record.duration_ns > turn_ns * static_cast<Nanos>(interval);
  return short_turns || 4 * lead_in.uneven > lead_in.count ? &lead_in.usual : nullptr;
}

// Until a solver has run through several steps, the work between two solves looks like an output.
bool PathAccount::may_be_new_solver(const Record& record, const PlaceAccount& place) {
  const std::uint64_t turns = calls_[record.call.hash()];
  return record.usual_ns < kMilli && turns < kTurnsOfSeveralSolves &&
         record.triggered_ns - record.duration_ns - place.first_ns <=
             static_cast<Nanos>(turns) * kLongestMeanTurnNs;
}

// First all are learnt from, so that a run's first generations are judged too.
void PathAccount::inquire(const RecordColumns& columns, std::span<const OpKind* const> ops,
                          std::span<Walked> walked) {
  const auto row_of = [&](std::size_t i) { return columns.walked[i].generation - columns.first; };
  const auto place_of = [&](std::size_t i) -> PlaceAccount& {
    return places_[ops[columns.place[row_of(i)]]->key];
  };
  for (const OpKind* op : ops) places_.try_emplace(op->key, PlaceAccount{columns.start_ns(0)});
  for (std::size_t i = 0; i < walked.size(); ++i) {
    if (walked[i].is_sample()) place_of(i).usual.learn(walked[i].shares);
  }
  std::vector<std::uint64_t*> counts;
  counts.reserve(columns.places.size());
  for (const Place& place : columns.places) counts.push_back(&calls_[place.call.hash()]);
  std::size_t counted = 0;
  const auto count_until = [&](std::size_t row) {
    for (; counted < row; ++counted) ++*counts[columns.place[counted]];
    if (row > 0) last_call_ = columns.places[columns.place[row - 1]].call.hash();
  };
  std::vector<std::pair<std::size_t, const UsualPath*>> unexplained;
  for (std::size_t i = 0; i < walked.size(); ++i) {
    if (!walked[i].unusual || walked[i].dropped) continue;
    const Record& record = columns.walked[i];
    if (SeldomWork::unexplained_ns(record) == 0) continue;
    count_until(row_of(i));
    PlaceAccount& place = place_of(i);
    const UsualPath* lead_in = learn_lead_in(record, walked[i], place, last_call_);
    if (lead_in != nullptr && lead_in->known()) place.steps_work = lead_in;
    // After another call, such as an output's, it is known by its ops.
    if (lead_in == nullptr && has_steps_work(record, walked[i], place)) lead_in = place.steps_work;
    if (lead_in == nullptr && may_be_new_solver(record, place)) continue;
    unexplained.emplace_back(i, lead_in != nullptr ? lead_in : &place.usual);
  }
  count_until(columns.size());
  for (const auto& [i, usual] : unexplained) {
    const Record& record = columns.walked[i];
    walked[i].inquiry =
        seldom_.inquire(*usual, record, walked[i].shares, calls_[record.call.hash()]);
  }
}

bool PathAccount::awaits_answers(std::span<const Walked> walked) const {
  return std::ranges::any_of(
      walked, [&](const Walked& one) { return one.inquiry && seldom_.awaits(*one.inquiry); });
}

// Past a few, the last takes all others.
inline PathAccount::Alike& PathAccount::PlaceAccount::after(const PlaceAccount* before) {
  constexpr std::size_t kMostStarts = 8;
  for (auto& [start, alike] : by_start) {
    if (start == before) return alike;
  }
  if (by_start.size() < kMostStarts) by_start.emplace_back(before, Alike());
  return by_start.back().second;
}

void PathAccount::add_walked(const Record& record, const Walked& walked, Alike& alike,
                             bool judged) {
  double rest_ns = static_cast<double>(record.duration_ns) - walked.shares.path_ns();
  record.each_cause([&](const Cause& cause) { rest_ns -= static_cast<double>(cause.excess_ns()); });
  window_.shares().add(walked.shares);
  (walked.whole ? window_.shares().at(PathKind::barrier).path_ns : alike.skimmed_ns) +=
      std::max(rest_ns, 0.0);
  window_.leave_out_like_causes(record, walked.shares);
  const bool is_drawn = record.stands_for > 1 && walked.whole;
  if (!is_drawn && !walked.is_sample()) return;
  if (std::exchange(alike.stale, false)) alike.sample = {};
  PathShares& sample =
      judged ? alike.sample : alike.unjudged.emplace_back(record.duration_ns, PathShares()).second;
  // One that was sure to be walked stands for no other, and serves only for want of a better.
  const double times = is_drawn ? record.stands_for - 1 : kWeightOfUndrawn;
  sample.add(walked.shares, times);
  // The generations that it stands for have no causes, so their runs keep their whole length.
  const PathShares excess = walked.shares.excess_of(record);
  for (const PathShare& one : excess.all())
    sample.at(one.kind, one.node, one.op).path_ns += times * one.path_ns;
  const Link& arrival = record.chains.front().links.front();
  PathShare& share = sample.at(PathKind::op, arrival.node, arrival.op);
  share.runs = std::max(share.runs - times, 0.0);
  share.path_ns =
      std::max(share.path_ns - times * static_cast<double>(arrival.duration_ns), share.folded_ns);
}

void PathAccount::stand_in() {
  for (auto& [key, place] : places_) {
    const PathShares* any = nullptr;  // For those that have no sample of their own.
    for (auto& [start, alike] : place.by_start) {
      for (const auto& [length_ns, path] : std::exchange(alike.unjudged, {})) {
        if (length_ns <= 2 * place.usual_ns.value_or(length_ns)) alike.sample.add(path);
      }
      if (any == nullptr || !alike.sample.all().empty()) any = &alike.sample;
    }
    for (auto& [start, alike] : place.by_start) {
      const PathShares& sample = alike.sample.all().empty() ? *any : alike.sample;
      const bool folds = std::ranges::any_of(
          sample.all(), [](const PathShare& share) { return share.folded_ns > 0; });
      PathShares& shares = window_.shares();
      shares.add_like(sample, &PathShare::path_ns, std::exchange(alike.unwalked_ns, 0));
      shares.add_like(sample, folds ? &PathShare::folded_ns : &PathShare::path_ns,
                      std::exchange(alike.skimmed_ns, 0));
      alike.stale = true;
    }
  }
}

std::vector<TotalsWindow> PathAccount::add(RecordColumns& columns,
                                           std::span<const OpKind* const> ops,
                                           std::span<Walked> walked, std::string_view barrier) {
  std::vector<PlaceAccount*> places;
  for (const OpKind* op : ops) places.push_back(&places_[op->key]);
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (columns.places[i].usual_ns) places[i]->usual_ns = columns.places[i].usual_ns;
  }
  for (std::size_t i = 0; i < walked.size(); ++i) {
    if (walked[i].inquiry) seldom_.charge(*walked[i].inquiry, columns.walked[i], walked[i].shares);
  }
  std::vector<TotalsWindow> windows;
  const auto alike_of = [&](std::uint32_t place) -> Alike& {
    return places[place]->after(std::exchange(last_place_, places[place]));
  };
  // Rows are summed by place and rank first, which spares a look-up for each.
  struct RowSum {
    std::uint32_t place = 0;
    NodeId rank{};
    std::uint32_t runs = 0;
    Nanos op_ns = 0;
  };
  std::array<RowSum, 64> sums{};
  const auto settle = [&](RowSum& sum) {
    if (sum.runs == 0) return;
    PathShare& share = window_.shares().at(PathKind::op, sum.rank, ops[sum.place]->work);
    share.runs += std::exchange(sum.runs, 0);
    share.path_ns += static_cast<double>(std::exchange(sum.op_ns, 0));
  };
  const auto count = [&](std::size_t row) {
    window_.count(columns.first + row, columns.triggered_ns[row], columns.duration_ns(row));
    if (!window_.full()) return;
    std::ranges::for_each(sums, settle);
    stand_in();
    windows.push_back(window_.take(barrier));
  };
  columns.visit(
      0, columns.size(),
      [&](std::size_t begin, std::size_t end) {
        for (std::size_t row = begin; row < end; ++row) {
          const std::uint32_t place = columns.place[row];
          const NodeId rank = columns.ready_last[row];
          const Nanos duration_ns = columns.duration_ns(row);
          Nanos op_ns = columns.known_op_ns(row);
          // Its stored length is rounded down, by 2% on average.
          if (is_brief(columns.places[place])) op_ns += op_ns / 48;
          op_ns = std::min(op_ns, duration_ns);
          RowSum& sum = sums[(raw(rank) + 25 * place) % sums.size()];
          if (sum.place != place || sum.rank != rank) settle(sum);
          sum = {place, rank, sum.runs + 1, sum.op_ns + op_ns};
          alike_of(place).unwalked_ns += static_cast<double>(duration_ns - op_ns);
          count(row);
        }
      },
      [&](const Record& record) {
        const Walked& path = walked[static_cast<std::size_t>(&record - columns.walked.data())];
        if (path.dropped) return;
        const std::size_t row = record.generation - columns.first;
        const std::uint32_t place = columns.place[row];
        add_walked(record, path, alike_of(place), columns.places[place].usual_ns.has_value());
        count(row);
      });
  std::ranges::for_each(sums, settle);
  return windows;
}

std::optional<TotalsWindow> PathAccount::finish(std::string_view barrier) {
  stand_in();
  if (!window_.worth_storing()) return std::nullopt;
  return window_.take(barrier);
}

}  // namespace lastin::agent
