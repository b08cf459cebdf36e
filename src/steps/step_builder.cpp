#include "steps/step_builder.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "record/reason.h"
#include "steps/chain_loops.h"
#include "steps/message_loop.h"

namespace lastin {
namespace {

constexpr std::size_t kMostStepCauses = 16;
constexpr std::size_t kMostGrownPhases = 4;
constexpr std::size_t kMostLastCalls = 256;
// A cause that is smaller than the worst by this factor is left out.
constexpr Nanos kNegligibleStepCause = 100;
// A phase is listed if it has one part in this many of the step's excess.
constexpr Nanos kListedPhasePart = 10;
constexpr std::string_view kUnplacedDelay =
    "a rank that marks no steps was late across a mark, so the delay may be a neighbouring step's";
constexpr std::string_view kMayBeNoStep =
    "it ends at a call after the loop, so it may be only the work that follows the last step";
constexpr std::string_view kMayPrecedeQuietStep =
    "if the loop ends here, the work after it may be one more step that sent no messages";
constexpr std::string_view kMayNotBeLast =
    "no collective follows the loop, so the work after this one may be one more step";

// Whether a cause of one run lies, by the chain, almost wholly outside a part of its generation.
bool lies_outside(const Record& record, const Cause& cause, Nanos from_ns, Nanos to_ns) {
  if (to_ns - from_ns >= record.duration_ns || cause.runs > 1) return false;
  const std::optional<Nanos> end_ns = end_of_run_ns(record, cause);
  if (!end_ns) return false;
  // Another component's delay from before the generation holds up its first part.
  if (from_ns <= record.triggered_ns - record.duration_ns) from_ns = 0;
  const Nanos length_ns = record.chains.front().links[cause.link.value()].duration_ns;
  return length_ns >= cause.excess_ns() &&
         10 * (std::min(to_ns, *end_ns) - std::max(from_ns, *end_ns - length_ns)) < length_ns;
}

// It stays far from overflowing, whatever a damaged record holds.
Nanos add_multiple_ns(Nanos sum_ns, Nanos time_ns, std::uint64_t times) {
  return static_cast<Nanos>(std::clamp(
      static_cast<double>(sum_ns) + static_cast<double>(time_ns) * static_cast<double>(times), 0.0,
      0x1p56));
}

// Of a record, or a row at that place.
std::optional<Nanos> unexamined_ns(const auto& of, Nanos duration_ns) {
  if (!of.unexamined) return std::nullopt;
  return std::max<Nanos>(duration_ns - of.usual_ns.value_or(0), 0);
}

}  // namespace

Nanos faults_of(const Record& record) {
  Nanos sum_ns = 0;
  record.each_cause([&](const Cause& cause) { sum_ns += fault_ns(cause); });
  return sum_ns;
}

std::string_view inner_path(std::string_view path) {
  constexpr std::string_view kGap = "... > ";
  const std::size_t gap = path.find(kGap);
  return path.substr(gap == std::string_view::npos ? 0 : gap + kGap.size());
}

void StepBuilder::go_on(Label barrier, Cut cut) {
  if (barrier != barrier_) flush();
  barrier_ = std::move(barrier);
  cut_ = std::move(cut);
  moving_to_.reset();
  moved_to_.reset();
}

void StepBuilder::start(Label barrier, Cut cut, std::optional<Output> output) {
  go_on(std::move(barrier), std::move(cut));
  output_ = std::move(output);
  open_.reset();
  last_calls_.clear();
  latest_steps_ns_ = {};
  for (Site& site : sites_) site.in_earlier_step = false;
}

std::size_t StepBuilder::site_of(const Label& call) {
  auto found = site_by_call_.find(call.name());
  if (found == site_by_call_.end()) {
    found = site_by_call_.emplace(call.name(), sites_.size()).first;
    sites_.push_back({call});
  }
  return found->second;
}

void StepBuilder::add_generation(Piece piece) {
  if (moving_to_) {
    if (open_ && piece.end_ns <= open_->end_ns) return;
    // A barrier's generation counts from its one before, or from the making of its communicator.
    if (open_ && piece.start_ns < open_->end_ns) piece.walked = nullptr;
    if (open_ && (open_->dropped.empty() || piece.start_ns < open_->end_ns))
      piece.start_ns = open_->end_ns;
    moved_to_ = std::exchange(moving_to_, std::nullopt);
  }
  if (const auto begin =
          cut_({piece.site, sites_[piece.site].call, piece.generation, piece.start_ns, piece.end_ns,
                piece.walked, sites_[piece.site].in_earlier_step})) {
    if (begin->at_ns) {
      // The barrier's members may have been ahead of the last rank to mark the step.
      if (!open_) piece.end_ns = std::max(piece.end_ns, *begin->at_ns);
      Piece before = piece;
      before.site = site_of(begin->after.name().empty() ? mark_call_ : begin->after);
      splits_ = true;
      before.end_ns = piece.start_ns =
          std::max(piece.start_ns, std::min(*begin->at_ns, piece.end_ns));
      // An op may run across the mark, so either side may hold the generation's causes.
      const Nanos before_ns = before.end_ns - before.start_ns;
      const Nanos after_ns = piece.end_ns - piece.start_ns;
      if (std::min(before_ns, after_ns) < kLeastStepExcessNs || !usual_.duration_ns())
        (before_ns <= after_ns ? before : piece).walked = nullptr;
      before.margin_ns = std::min(before.margin_ns, before_ns);
      piece.margin_ns = std::min(piece.margin_ns, after_ns);
      if (open_) {
        add_piece(before);
        open_->unplaced_ns += std::min(begin->unplaced_ns, before_ns);
      }
      last_site_ = before.site;
    }
    if (!begin->unplaced.empty()) add_dropped(begin->unplaced);
    if (may_be_quiet_step(piece)) doubt_last(kMayPrecedeQuietStep);
    end_step();
    if (!begin->number) return;
    doubt(begin->doubt);
    begin_step(*begin->number, piece);
    if (!begin->unplaced.empty()) add_dropped(begin->unplaced);
    open_->unplaced_ns = std::min(begin->unplaced_ns, piece.end_ns - piece.start_ns);
  }
  if (open_) {
    piece.start_ns = std::max(piece.start_ns, open_->start_ns);
    piece.end_ns = std::max(piece.end_ns, open_->start_ns);
    // A step names only the generations of one barrier.
    if (moved_to_) piece.generation = open_->last;
    open_->last = piece.generation;
    if (sites_[piece.site].in_earlier_step) {
      known_end_ = {piece.generation, piece.end_ns};
      next_end_.reset();
      longest_at_ends_.clear();
    } else {
      if (!next_end_) next_end_ = {piece.generation, piece.end_ns};
      if (longest_at_ends_.size() < 2) longest_at_ends_.push_back(longest_);
    }
    add_piece(piece);
    last_call_ = {piece.site, phases_[sites_[piece.site].phase].runs};
    if (sites_[piece.site].in_earlier_step) last_known_call_ = last_call_;
  }
  last_site_ = piece.site;
}

void StepBuilder::end_step() {
  if (open_) close_step();
  open_.reset();
}

void StepBuilder::begin_step(Generation number, const Piece& first) {
  if (moved_to_) {
    flush();
    barrier_ = *moved_to_;
    moved_to_.reset();
  }
  if (const auto last = std::exchange(last_number_, number); last && *last < number)
    stride_ = std::gcd(stride_, number - *last);
  usual_.turn_to(raw(number) / std::max<std::uint64_t>(stride_, 1));
  usual_.set_rough(!output_ || number < output_->wanted_from);
  open_ = {number, first.generation, first.generation, first.start_ns};
  known_end_.reset();
  next_end_.reset();
  phases_.clear();
  legs_.clear();
  longest_.duration_ns = -1;
}

StepLeg& StepBuilder::leg_of(const Piece& piece) {
  std::vector<Site::Leg>& known = sites_[piece.site].legs;
  const auto found = std::ranges::find(known, last_site_, &Site::Leg::after);
  Site::Leg& leg =
      found != known.end() ? *found : known.emplace_back(Site::Leg{last_site_, samples_.size()});
  if (leg.number == samples_.size()) samples_.emplace_back();
  if (leg.index >= legs_.size() || legs_[leg.index].number != leg.number) {
    leg.index = legs_.size();
    legs_.push_back({leg.number, piece.site, piece.generation});
    legs_.back().sample = samples_[leg.number];
  }
  return legs_[leg.index];
}

void StepBuilder::add_sample(StepLeg& leg, const Record& record) {
  if (record.among_ordinary && !record.chains.empty())
    leg.sample = samples_[leg.number] = std::make_shared<const Record>(record);
  const std::uint64_t others = record.stands_for - 1;
  StepLeg::Unwalked& among = record.among_ordinary ? leg.ordinary : leg.unexamined;
  among.stood_for += others;
  record.each_cause([&](const Cause& cause) {
    auto like = std::ranges::find_if(
        among.causes, [&](const auto& one) { return same_culprit(one.first, cause); });
    if (like == among.causes.end()) {
      like = among.causes.insert(like, {cause, 0});
      like->first.duration_ns = like->first.typical_ns = like->first.runs = 0;
    }
    auto& [sum, samples] = *like;
    sum.duration_ns = add_multiple_ns(sum.duration_ns, cause.duration_ns, others);
    sum.typical_ns = add_multiple_ns(sum.typical_ns, cause.typical_ns, others);
    sum.runs += static_cast<std::uint32_t>(others * cause.runs);
    ++samples;
  });
}

void StepBuilder::add_piece(const Piece& piece) {
  const Nanos duration_ns = piece.end_ns - piece.start_ns;
  const Nanos op_ns = std::min(piece.op_ns, duration_ns);
  open_->end_ns = piece.end_ns;
  std::size_t& index = sites_[piece.site].phase;
  if (index >= phases_.size() || phases_[index].site != piece.site) {
    index = phases_.size();
    phases_.push_back({piece.site, piece.generation});
  }
  ++phases_[index].runs;
  phases_[index].duration_ns += duration_ns;

  StepLeg& leg = leg_of(piece);
  ++leg.runs;
  leg.duration_ns += duration_ns;
  leg.op_ns += op_ns;
  leg.unexamined_ns += std::min(piece.unexamined_ns.value_or(0), duration_ns);
  if (piece.walked == nullptr) ++(piece.unexamined_ns ? leg.unexamined : leg.ordinary).runs;
  if (!leg.op.is_copy_of(*piece.op)) leg.op = *piece.op;
  if (usual_.part(piece.site).runs == 0) {
    StepJudge::add_seldom(leg, duration_ns, piece.ready_last,
                          std::max<Nanos>(std::min(piece.margin_ns, duration_ns), 0), op_ns,
                          piece.walked);
  }
  if (const Record* record = piece.walked) {
    ++leg.walked_runs;
    if (record->stands_for > 1) add_sample(leg, *record);
    const bool longest = duration_ns > leg.longest_ns;
    if (longest) {
      leg.longest = std::make_shared<const Record>(*record);
      leg.longest_ns = duration_ns;
      for (CauseSum& known : leg.causes) known.cause.link.reset();
    }
    record->each_cause([&](Cause cause) {
      if (lies_outside(*record, cause, piece.start_ns, piece.end_ns)) return;
      if (!longest) cause.link.reset();
      add_cause(leg.causes, {cause});
    });
    record->each_cause([&](const Cause& cause) {
      // What seldom runs has no run's id.
      if (cause.op_id == OpId{} && !lies_outside(*record, cause, piece.start_ns, piece.end_ns))
        count_seldom_runs_once(leg.causes, cause, *record);
    });
  }

  if (duration_ns <= longest_.duration_ns) return;
  longest_.duration_ns = duration_ns;
  longest_.leg = leg.number;
  if (!longest_.op.is_copy_of(*piece.op)) longest_.op = *piece.op;
  longest_.op_typical_ns = piece.op_typical_ns;
  longest_.op_ns = piece.op_ns;
  longest_.ready_last = piece.ready_last;
  longest_.margin_ns = piece.margin_ns;
  longest_.error_ns = piece.error_ns;
  longest_.ties.assign(piece.ties.begin(), piece.ties.end());
}

void StepBuilder::add(const RecordColumns& columns, std::size_t begin, std::size_t end,
                      const std::function<bool()>& enough) {
  std::vector<std::size_t> sites;
  sites.reserve(columns.places.size());
  for (const Place& place : columns.places) sites.push_back(site_of(place.call));
  std::span<const NodeSet::Range> later_ties =
      std::span(columns.ties).subspan(columns.ties_before(begin));
  const auto ties_of = [&](std::size_t row) {
    const auto own = later_ties.first(columns.tie_ranges.empty() ? 0 : columns.tie_ranges[row]);
    later_ties = later_ties.subspan(own.size());
    return own;
  };
  const auto add_ordinary = [&](std::size_t row) {
    const Place& place = columns.places[columns.place[row]];
    add_generation({sites[columns.place[row]], columns.first + row, columns.start_ns(row),
                    columns.triggered_ns[row], &place.op, place.op_typical_ns,
                    columns.known_op_ns(row), columns.ready_last[row], columns.margin_ns[row],
                    columns.error_ns[row], ties_of(row), nullptr,
                    unexamined_ns(place, columns.duration_ns(row))});
  };
  constexpr std::size_t kRowsAtOnce = 256;
  for (; begin < end && !(enough && enough()); begin += kRowsAtOnce) {
    columns.visit(
        begin, std::min(begin + kRowsAtOnce, end),
        [&](std::size_t row, std::size_t stop) {
          for (; row < stop; ++row) add_ordinary(row);
        },
        [&](const Record& record) {
          ties_of(record.generation - columns.first);
          add_walked(record);
        });
  }
}

void StepBuilder::add_walked(const Record& record) {
  const bool linked = !record.chains.empty() && !record.chains.front().links.empty();
  const Link arrival = linked ? record.chains.front().links.front() : Link();
  add_generation({site_of(record.call), record.generation, record.triggered_ns - record.duration_ns,
                  record.triggered_ns, &arrival.op, arrival.typical_ns, arrival.duration_ns,
                  record.ready_last, record.margin_ns.value_or(kNoTime), record.error_ns,
                  record.ties.ranges(), &record, unexamined_ns(record, record.duration_ns)});
}

void StepBuilder::doubt(std::string_view clause) {
  if (begins_at_.source() == clause) return;
  begins_at_ = Label(begins_at_.name(), clause);
  places_from_ = out_.places.size();
}

void StepBuilder::add_dropped(const std::string& reason) {
  if (!open_ || !open_->dropped.empty()) return;
  open_->dropped = std::string(drop_text::kPartDroppedSince) + reason;
}

// Nothing is known of that time but its length, so the step's row is not taken from it.
void StepBuilder::add_unrecorded(Nanos until_ns) {
  if (!open_ || until_ns <= open_->end_ns) return;
  const Longest longest = longest_;
  splits_ = true;
  add_piece({site_of(mark_call_), open_->last, open_->end_ns, until_ns, &mark_call_});
  longest_ = longest;
  known_end_.reset();
}

bool StepBuilder::has_ended() const {
  if (!open_ || !known_end_ || last_calls_.empty()) return false;
  // A call has followed that no step makes.
  if (next_end_) return std::ranges::count(last_calls_, last_known_call_.site, &LastCall::site) > 0;
  if (splits_) return false;
  // Or the steps' ends repeat, as with periodic output, and this one has the end that is due. The
  // first may be odd.
  const auto first = last_calls_.begin() + (last_calls_.size() > 2 ? 1 : 0);
  const std::ptrdiff_t count = last_calls_.end() - first;
  for (std::ptrdiff_t period = 1; period <= std::max<std::ptrdiff_t>(count / 2, 1); ++period) {
    if (std::equal(first + period, last_calls_.end(), first))
      return last_call_ == last_calls_.end()[-period];
  }
  return false;
}

bool StepBuilder::has_call_of_loop() const {
  return std::ranges::any_of(phases_, [&](const StepPhase& phase) {
    return std::ranges::any_of(sites_, [&](const Site& site) {
      return site.in_earlier_step && inner_path(site.call) == inner_path(sites_[phase.site].call);
    });
  });
}

bool StepBuilder::lacks_its_work(const End& end) const {
  std::uint64_t usual_runs = 0;
  for (std::size_t site = 0; site < sites_.size(); ++site) usual_runs += usual_.part(site).runs;
  return end.first - open_->first + 1 < usual_runs && is_too_soon(end.second);
}

bool StepBuilder::is_too_soon(Nanos end_ns) const {
  // After a slow spell, the usual step is still that of the spell.
  std::array latest_ns = latest_steps_ns_;
  std::ranges::sort(latest_ns);
  const Nanos median_ns = latest_ns.front() > 0 ? latest_ns[latest_ns.size() / 2] : INT64_MAX;
  return open_ &&
         4 * (end_ns - open_->start_ns) < std::min(usual_.duration_ns().value_or(0), median_ns);
}

bool StepBuilder::is_about_usual(const End& end) const {
  const Nanos usual_ns = usual_.duration_ns().value_or(0);
  return 4 * std::abs(end.second - open_->start_ns - usual_ns) < usual_ns;
}

// For a guessed step whose work, if it has any, ends at the `next` call after the loop. That is
// `alone` if the step has no call of the loop's.
bool StepBuilder::is_last_turn_a_step(const End& next, bool alone) {
  const auto leg = std::find_if(legs_.rbegin(), legs_.rend(),
                                [&](const StepLeg& one) { return one.first == next.first; });
  const UsualWork::Done done = usual_work_.in(leg != legs_.rend() ? leg->longest.get() : nullptr);
  const Nanos usual_ns = usual_.duration_ns().value_or(0);
  const Nanos length_ns = next.second - open_->start_ns;
  if (done != UsualWork::Done::cannot_tell) return done == UsualWork::Done::yes;
  if (alone ? 2 * length_ns < usual_ns : !is_about_usual(next)) return false;
  doubt_last(kMayBeNoStep);
  return true;
}

// A last output looks the same, and is taken for no step. So the step before it has the doubt.
bool StepBuilder::may_be_quiet_step(const Piece& first) const {
  const Nanos usual_ns = usual_.duration_ns().value_or(0);
  return open_ && !begins_at_.name().empty() && !sites_[first.site].in_earlier_step &&
         4 * std::abs(first.end_ns - first.start_ns - usual_ns) < usual_ns &&
         usual_work_.in(first.walked) == UsualWork::Done::only_without_messages;
}

void StepBuilder::doubt_last(std::string_view clause) {
  if (begins_at_.source().empty() || begins_at_.source() == kHoldsMessageLoop) doubt(clause);
}

void StepBuilder::doubt_if_followed(Nanos until_ns) {
  const std::optional<Nanos> usual_ns = usual_.duration_ns();
  if (open_ && usual_ns && 2 * (until_ns - open_->end_ns) > *usual_ns) doubt_last(kMayNotBeLast);
}

void StepBuilder::finish(bool guessed) {
  if (!open_) return;
  const bool alone =
      guessed && !splits_ && usual_.duration_ns() && open_->dropped.empty() && !has_call_of_loop();
  if (alone || (known_end_ && lacks_its_work(*known_end_))) {
    // With calls at the top of the loop, the last step's work ends at the first call after it.
    if (next_end_ && (splits_ || (guessed ? is_last_turn_a_step(*next_end_, alone)
                                          : is_about_usual(*next_end_)))) {
      known_end_ = next_end_;
    } else if (guessed) {
      return open_.reset();
    }
  }
  if (known_end_) {
    std::tie(open_->last, open_->end_ns) = *known_end_;
    const std::size_t end = known_end_ == next_end_ ? 1 : 0;
    if (end < longest_at_ends_.size()) longest_ = longest_at_ends_[end];
    const auto is_after = [&](const auto& part) {
      return !sites_[part.site].in_earlier_step && part.first > open_->last;
    };
    std::erase_if(phases_, is_after);
    std::erase_if(legs_, is_after);
  }
  end_step();
}

void StepBuilder::close_step() {
  const Nanos duration_ns = open_->end_ns - open_->start_ns;
  for (const StepPhase& phase : phases_) sites_[phase.site].in_earlier_step = true;
  if (last_calls_.size() == kMostLastCalls) last_calls_.pop_front();
  last_calls_.push_back(last_call_);
  if (!open_->dropped.empty()) {
    last_calls_.clear();
    flush();
    if (output_) output_->dropped(open_->number, open_->dropped);
    return;
  }
  std::shift_left(latest_steps_ns_.begin(), latest_steps_ns_.end(), 1);
  latest_steps_ns_.back() = duration_ns;
  if (output_) {
    add_row(*open_);
    const auto longest = std::ranges::find(legs_, longest_.leg, &StepLeg::number);
    usual_work_.learn(longest == legs_.end() ? nullptr
                      : longest->longest     ? longest->longest
                                             : longest->sample);
    const bool grew = StepJudge::grew(duration_ns, usual_.duration_ns().value_or(duration_ns));
    const auto tells_more = [&](const StepLeg& leg) {
      return !leg.causes.empty() || leg.longest_ns >= kMilli ||
             leg.unexamined_ns >= kLeastStepExcessNs;
    };
    if (grew || std::ranges::any_of(legs_, tells_more)) add_record(grew);
  }
  if (!output_ && usual_.full()) return;
  const std::uint64_t version = usual_.version();
  usual_.learn(phases_, duration_ns, legs_);
  if (usual_.version() != version) places_from_ = out_.places.size();
}

void StepBuilder::add_row(const OpenStep& step) {
  if (out_.size() > 0 &&
      (out_.triggered_ns.back() != step.start_ns || out_.first + out_.size() != step.number)) {
    flush();
  }
  if (out_.size() == 0) out_ = {step.number, step.start_ns};
  std::size_t place = places_from_;
  const auto fits = [&](const Place& one) {
    return one.op == longest_.op && one.usual_ns == usual_.duration_ns();
  };
  while (place < out_.places.size() && !fits(out_.places[place])) ++place;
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

// A marked step is made either of a communicator's generations or of just one of the marks'.
bool StepBuilder::is_cut_as_usual() const {
  const auto is_collective = [&](std::size_t site) { return sites_[site].call != mark_call_; };
  bool usual_has_one = false;
  for (std::size_t site = 0; site < sites_.size(); ++site)
    usual_has_one = usual_has_one || (is_collective(site) && usual_.part(site).runs > 0);
  return !splits_ || usual_has_one == std::ranges::any_of(phases_, is_collective, &StepPhase::site);
}

// Stands in for the last row.
void StepBuilder::add_record(bool grew) {
  Record record = std::move(out_.records(out_.size() - 1, out_.size()).front());
  Step& step = record.step.value();
  const Nanos excess_ns = record.duration_ns - record.usual_ns.value_or(record.duration_ns);
  if (grew && 2 * open_->unplaced_ns > excess_ns) record.call = Label("", kUnplacedDelay);
  // Which ops are new to a step cannot be told if it is cut in another way than the usual one.
  const bool comparable = is_cut_as_usual();
  for (const StepPhase& phase : phases_) {
    const UsualStep::Part usual = usual_.part(phase.site);
    const Nanos more_ns = phase.duration_ns - usual.duration_ns;
    if (grew && comparable && more_ns > 0 && more_ns >= excess_ns / kListedPhasePart) {
      step.grown.push_back(
          {sites_[phase.site].call, phase.runs, usual.runs, phase.duration_ns, usual.duration_ns});
    }
  }
  std::ranges::stable_sort(step.grown, std::greater(),
                           [](const Phase& phase) { return phase.duration_ns - phase.usual_ns; });
  step.grown.resize(std::min(step.grown.size(), kMostGrownPhases));

  StepJudge::Verdict verdict =
      StepJudge::judge({usual_, std::span(phases_).first(comparable ? phases_.size() : 0), legs_,
                        record.duration_ns, record.ready_last, members_});
  std::vector<CauseSum>& causes = verdict.causes;
  causes.resize(std::min(causes.size(), kMostStepCauses));
  const Nanos least_ns = causes.empty() ? 0 : causes[0].cause.excess_ns() / kNegligibleStepCause;
  std::erase_if(causes, [&](const CauseSum& one) { return one.cause.excess_ns() < least_ns; });
  set_causes(record, causes);
  record.unexamined = verdict.unexamined;
  // The chain is that of the leg with the worst cause, or else of the longest generation.
  const auto longest = std::ranges::find(legs_, longest_.leg, &StepLeg::number);
  const StepLeg* lead =
      verdict.lead == nullptr && longest != legs_.end() ? &*longest : verdict.lead;
  if (lead != nullptr) {
    const Label& call = sites_[lead->site].call;
    if (call != mark_call_) {
      step.waited_in = call;
    } else if (lead->longest != nullptr) {
      step.waited_in = lead->longest->call;
    }
  }
  if (lead != nullptr && lead->longest != nullptr && !lead->longest->chains.empty()) {
    const Record& from = *lead->longest;
    std::tie(record.ready_last, record.ties, record.error_ns, record.margin_ns) =
        std::tie(from.ready_last, from.ties, from.error_ns, from.margin_ns);
    if (record.margin_ns && lead->longest_ns < from.duration_ns)
      record.margin_ns = std::min(*record.margin_ns, lead->longest_ns);
    record.chains = {from.chains.front()};
  }
  out_.walked.push_back(std::move(record));
}

void StepBuilder::flush() {
  if (out_.size() > 0) output_.value().saved(std::exchange(out_, {}));
  places_from_ = 0;
}

}  // namespace lastin
