#include "cause/step_builder.h"

#include <algorithm>
#include <utility>

#include "record/sink.h"

namespace lastin {
namespace {

constexpr std::size_t kMostStepCauses = 16;
constexpr std::size_t kMostGrownPhases = 4;
// A cause that is smaller than the worst by this factor is left out.
constexpr Nanos kNegligibleStepCause = 100;
// A phase is listed if it has one part in this many of the step's excess.
constexpr Nanos kListedPhasePart = 10;

}  // namespace

void StepBuilder::start(Cut cut, std::optional<Output> output) {
  cut_ = std::move(cut);
  output_ = std::move(output);
  open_.reset();
  for (Site& site : sites_) site.in_earlier_step = false;
}

std::size_t StepBuilder::site_of(const Label& call, const Label& op) {
  auto found = site_by_call_.find(call.name());
  if (found == site_by_call_.end()) {
    found = site_by_call_.emplace(call.name(), sites_.size()).first;
    sites_.push_back({call, op});
  }
  return found->second;
}

StepPhase* StepBuilder::enter(std::size_t site, Generation generation, Nanos start_ns,
                              Nanos end_ns) {
  if (const std::optional<Generation> number = cut_(site, sites_[site].call, generation, end_ns)) {
    if (open_) close_step();
    if (open_ && output_ && *number > open_->number + 1) {
      flush();
      output_->dropped(open_->number + 1, *number - open_->number - 1,
                       open_->dropped.empty()
                           ? "the program did not mark it, or made no collective in it"
                           : "it lies among dropped generations, or next to them");
    }
    open_ = {*number, generation, generation, start_ns};
    known_end_.reset();
    next_end_.reset();
    phases_.clear();
    longest_.duration_ns = -1;
  }
  if (!open_) return nullptr;
  open_->last = generation;
  open_->end_ns = end_ns;
  if (sites_[site].in_earlier_step) {
    known_end_ = {generation, end_ns};
    next_end_.reset();
    longest_at_ends_.clear();
  } else {
    if (!next_end_) next_end_ = {generation, end_ns};
    if (longest_at_ends_.size() < 2) longest_at_ends_.push_back(longest_);
  }
  std::size_t& index = sites_[site].phase;
  if (index >= phases_.size() || phases_[index].site != site) {
    index = phases_.size();
    phases_.push_back({site, generation});
  }
  ++phases_[index].runs;
  phases_[index].duration_ns += end_ns - start_ns;
  return &phases_[index];
}

void StepBuilder::add(const RecordColumns& columns) {
  std::vector<std::size_t> sites;
  sites.reserve(columns.places.size());
  for (const Place& place : columns.places) sites.push_back(site_of(place.call, place.op));
  std::span<const NodeSet::Range> later_ties = columns.ties;
  const auto ties_of = [&](std::size_t row) {
    const auto own = later_ties.first(columns.tie_ranges.empty() ? 0 : columns.tie_ranges[row]);
    later_ties = later_ties.subspan(own.size());
    return own;
  };
  const auto add_ordinary = [&](std::size_t row) {
    const std::span<const NodeSet::Range> ties = ties_of(row);
    const Place& place = columns.places[columns.place[row]];
    const std::size_t site = sites[columns.place[row]];
    const StepPhase* phase =
        enter(site, columns.first + row, columns.start_ns(row), columns.triggered_ns[row]);
    if (phase == nullptr) return;
    if (!sites_[site].op.is_copy_of(place.op)) sites_[site].op = place.op;
    if (columns.duration_ns(row) <= longest_.duration_ns) return;
    longest_.duration_ns = columns.duration_ns(row);
    longest_.site = site;
    if (!longest_.op.is_copy_of(place.op)) longest_.op = place.op;
    longest_.op_typical_ns = place.op_typical_ns;
    longest_.op_ns = columns.known_op_ns(row);
    longest_.ready_last = columns.ready_last[row];
    longest_.margin_ns = columns.margin_ns[row];
    longest_.error_ns = columns.error_ns[row];
    longest_.ties.assign(ties.begin(), ties.end());
  };
  columns.visit(
      0, columns.size(),
      [&](std::size_t row, std::size_t end) {
        for (; row < end; ++row) add_ordinary(row);
      },
      [&](const Record& record) {
        ties_of(record.generation - columns.first);
        add_walked(record);
      });
  flush();
}

void StepBuilder::add_walked(const Record& record) {
  const bool linked = !record.chains.empty() && !record.chains.front().links.empty();
  const Link arrival = linked ? record.chains.front().links.front() : Link();
  const std::size_t site = site_of(record.call, arrival.op);
  StepPhase* phase =
      enter(site, record.generation, record.triggered_ns - record.duration_ns, record.triggered_ns);
  if (phase == nullptr || !output_) return;
  if (phase->longest == nullptr || record.duration_ns > phase->longest->duration_ns) {
    phase->longest = std::make_shared<const Record>(record);
    for (CauseSum& known : phase->causes) known.cause.link.reset();
  }
  record.each_cause([&](Cause cause) {
    judge_.learn(cause);
    if (phase->longest->generation != record.generation) cause.link.reset();
    add_cause(phase->causes, {cause});
  });
  if (record.duration_ns <= longest_.duration_ns) return;
  longest_ = {record.duration_ns,
              site,
              arrival.op,
              arrival.typical_ns,
              arrival.duration_ns,
              record.ready_last,
              record.margin_ns.value_or(kNoTime),
              record.error_ns,
              record.ties.ranges()};
}

void StepBuilder::add_dropped(const std::string& reason) {
  if (!open_ || open_->dropped.ends_with(kOverwritten)) return;
  open_->dropped = "a generation of it was dropped, since " + reason;
}

bool StepBuilder::lacks_its_work(const End& end) const {
  std::uint64_t usual_runs = 0;
  for (std::size_t site = 0; site < sites_.size(); ++site) usual_runs += usual_.part(site).runs;
  return end.first - open_->first + 1 < usual_runs &&
         4 * (end.second - open_->start_ns) < usual_.duration_ns().value_or(0);
}

void StepBuilder::finish(bool guessed) {
  if (!open_) return;
  if (known_end_ && lacks_its_work(*known_end_)) {
    // With calls at the top of the loop, the last step's work ends at the first call after it.
    const Nanos usual_ns = usual_.duration_ns().value_or(0);
    const Nanos length_ns = next_end_ ? next_end_->second - open_->start_ns : 0;
    if (4 * std::abs(length_ns - usual_ns) < usual_ns) {
      known_end_ = next_end_;
    } else if (guessed) {
      open_.reset();
      return flush();
    }
  }
  if (known_end_) {
    std::tie(open_->last, open_->end_ns) = *known_end_;
    const std::size_t end = known_end_ == next_end_ ? 1 : 0;
    if (end < longest_at_ends_.size()) longest_ = longest_at_ends_[end];
    std::erase_if(phases_, [&](const StepPhase& phase) {
      return !sites_[phase.site].in_earlier_step && phase.first > open_->last;
    });
  }
  close_step();
  open_.reset();
  flush();
}

void StepBuilder::close_step() {
  const Nanos duration_ns = open_->end_ns - open_->start_ns;
  for (const StepPhase& phase : phases_) sites_[phase.site].in_earlier_step = true;
  if (!open_->dropped.empty()) {
    flush();
    if (output_) output_->dropped(open_->number, 1, open_->dropped);
    return;
  }
  if (output_) {
    add_row(*open_);
    const Nanos usual_ns = usual_.duration_ns().value_or(duration_ns);
    const bool grew = duration_ns - usual_ns > std::max(usual_ns / 10, kLeastStepExcessNs);
    const auto tells_more = [&](const StepPhase& phase) {
      return !phase.causes.empty() || (phase.longest && phase.longest->duration_ns >= kMilli);
    };
    if (grew || std::ranges::any_of(phases_, tells_more)) add_record(grew);
  }
  const std::uint64_t version = usual_.version();
  usual_.learn(phases_, duration_ns);
  if (usual_.version() != version) places_from_ = out_.places.size();
}

void StepBuilder::add_row(const OpenStep& step) {
  if (out_.size() > 0 && out_.triggered_ns.back() != step.start_ns) flush();
  if (out_.size() == 0) out_ = {step.number, step.start_ns};
  std::size_t place = places_from_;
  while (place < out_.places.size() && out_.places[place].op != longest_.op) ++place;
  if (place == out_.places.size()) {
    out_.places.push_back({longest_.op, longest_.op_typical_ns, usual_.duration_ns(), begins_at_,
                           barrier_, usual_.jitter_limit_ns()});
  }
  out_.triggered_ns.push_back(step.end_ns);
  out_.ready_last.push_back(longest_.ready_last);
  out_.place.push_back(static_cast<std::uint32_t>(place));
  out_.margin_ns.push_back(longest_.margin_ns < 0 ? kNoTime : round_to_5_bits(longest_.margin_ns));
  out_.error_ns.push_back(longest_.error_ns);
  out_.op_ns.push_back(round_to_5_bits(std::max<Nanos>(longest_.op_ns, 0)));
  out_.tie_ranges.push_back(static_cast<std::uint32_t>(longest_.ties.size()));
  out_.ties.insert(out_.ties.end(), longest_.ties.begin(), longest_.ties.end());
  out_.steps.emplace_back(step.first, step.last);
}

// Stands in for the last row.
void StepBuilder::add_record(bool grew) {
  Record record = std::move(out_.records(out_.size() - 1, out_.size()).front());
  Step& step = record.step.value();
  const Nanos excess_ns = record.duration_ns - record.usual_ns.value_or(record.duration_ns);
  // The chain is that of the phase with the worst cause, or else of the longest generation.
  const StepPhase* lead = nullptr;
  Nanos worst_ns = 0;
  std::vector<std::vector<CauseSum>> by_phase;
  Nanos growth_ns = 0;
  for (const StepPhase& phase : phases_)
    growth_ns += std::max<Nanos>(phase.duration_ns - usual_.part(phase.site).duration_ns, 0);
  const double moved_share = grew && growth_ns > excess_ns ? 1 - static_cast<double>(excess_ns) /
                                                                     static_cast<double>(growth_ns)
                                                           : 0;
  for (const StepPhase& phase : phases_) {
    StepJudge::Grown grown{&phase, usual_.part(phase.site), sites_[phase.site].op};
    grown.moved_ns = static_cast<Nanos>(moved_share * static_cast<double>(grown.excess_ns()));
    const bool judged = grew && grown.excess_ns() > 0;
    by_phase.push_back(judged ? judge_.causes_of(grown, record.ready_last) : phase.causes);
    if (judged && grown.excess_ns() >= excess_ns / kListedPhasePart) {
      step.grown.push_back({sites_[phase.site].call, phase.runs, grown.usual.runs,
                            phase.duration_ns, grown.usual.duration_ns});
    }
    if (worst_ns == 0 && phase.site == longest_.site) lead = &phase;
    for (const CauseSum& known : by_phase.back()) {
      if (known.cause.excess_ns() <= worst_ns) continue;
      worst_ns = known.cause.excess_ns();
      lead = &phase;
    }
  }
  std::ranges::stable_sort(step.grown, std::greater(),
                           [](const Phase& phase) { return phase.duration_ns - phase.usual_ns; });
  step.grown.resize(std::min(step.grown.size(), kMostGrownPhases));

  std::vector<CauseSum> causes;
  for (std::size_t i = 0; i < phases_.size(); ++i) {
    for (CauseSum& known : by_phase[i]) {
      if (&phases_[i] != lead) known.cause.link.reset();
      add_cause(causes, std::move(known));
    }
  }
  rank_causes(causes);
  causes.resize(std::min(causes.size(), kMostStepCauses));
  std::erase_if(causes, [&](const CauseSum& one) {
    return one.cause.excess_ns() < worst_ns / kNegligibleStepCause;
  });
  set_causes(record, causes);
  if (lead != nullptr) step.waited_in = sites_[lead->site].call;
  if (lead != nullptr && lead->longest != nullptr && !lead->longest->chains.empty()) {
    const Record& from = *lead->longest;
    std::tie(record.ready_last, record.ties, record.error_ns, record.margin_ns) =
        std::tie(from.ready_last, from.ties, from.error_ns, from.margin_ns);
    record.chains = {from.chains.front()};
  }
  out_.walked.push_back(std::move(record));
}

void StepBuilder::flush() {
  if (out_.size() > 0) output_.value().saved(std::exchange(out_, {}));
  places_from_ = 0;
}

}  // namespace lastin
