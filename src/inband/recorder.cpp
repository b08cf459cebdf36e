#include "inband/recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "blame/cause_parts.h"
#include "inband/arrival_ops.h"
#include "inband/hidden_delays.h"
#include "record/reason.h"

namespace lastin {
namespace {

// Walks start in batches, so that a node is woken once for many generations, and soon enough to
// find their ops still in the rings.
constexpr Nanos kBatchNs = 40 * kMilli;
constexpr std::size_t kBatchGenerations = 256;
// Links of recent records, for one barrier and for all of a root's together.
constexpr std::size_t kMostHeldLinks = 4'096;
constexpr std::size_t kFewestHeldLinks = 32;
constexpr std::size_t kAllHeldLinks = 32'768;
// While the barrier goes on, a peer that is stopped or cut off holds a record up for no longer. One
// that is in a long op may read its socket only at its next tick.
constexpr Nanos kPeerTimeoutNs = 300 * kMilli;
// Records wait for their answers one after the other. Once they are this far behind, they wait
// less.
constexpr Nanos kBehindNs = 200 * kMilli;
constexpr Nanos kHurriedPeerTimeoutNs = 100 * kMilli;
constexpr Nanos kLateTimerNs = 50 * kMilli;
constexpr std::uint64_t kUsualEvery = 8;
// A solver's generations take less time than finding their median does.
constexpr Nanos kLeastUsualPeriodNs = kMilli;
// No op is unusual for less.
constexpr Nanos kLeastDelayNs = 20 * kMicro;

// Short, and with no delay on its path that can have made it longer. Paths that run side by side
// differ in their excess for old reasons too.
bool is_ordinary_generation(const Record& record, const Attribution& attribution,
                            const PathPosition& since) {
  if (!record.usual_ns || record.duration_ns >= kLeastJudgedNs) return false;
  return record.duration_ns - *record.usual_ns < kLeastDelayNs ||
         (attribution.summary.end.excess_ns == since.excess_ns &&
          attribution.waited_on.stalls.all().empty());
}

}  // namespace

Recorder::Recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity, Shared& shared,
                   RecordSink& sink)
    : id_(id),
      capacity_(std::max(capacity, 16 * kBatchGenerations)),
      shared_(shared),
      sink_(sink),
      next_(info.first),
      owed_(info.first),
      name_(info.name),
      window_(info.first, info.members.size()),
      peers_(id, info.members, shared.layout, shared.post),
      senders_(id, shared.layout, shared.pauses, shared.post) {
  sink_.open(id_, info);
}

std::optional<Nanos> Recorder::usual_ns(Nanos duration_ns) {
  durations_ns_[durations_++ % durations_ns_.size()] = duration_ns;
  if (durations_ % kUsualEvery == 0 &&
      (!usual_ns_ || previous_ns_ - usual_at_ns_ >= kLeastUsualPeriodNs)) {
    usual_at_ns_ = previous_ns_;
    auto recent = durations_ns_;
    const std::span seen(recent.data(), std::min<std::size_t>(durations_, recent.size()));
    const auto middle = seen.begin() + std::ssize(seen) / 2;
    std::ranges::nth_element(seen, middle);
    usual_ns_ = *middle;
  }
  return usual_ns_;
}

void Recorder::add(const Attribution& attribution, Nanos triggered_ns, LocalTime now) {
  if (closed_) return;
  const Generation generation = std::exchange(next_, next_ + 1);
  if (stopped_) return drop_the_rest();
  const Nanos duration_ns = triggered_ns - std::exchange(previous_ns_, triggered_ns);
  const PathPosition since = std::exchange(previous_end_, attribution.summary.end);
  if (drafts_.empty()) retired_ = now;
  if (drafts_.size() == capacity_) return;

  const Standings& standings = attribution.standings;
  const Stamp& ready = standings.listed.front().ready;
  Draft& draft = drafts_.emplace_back();
  draft.since = since;
  draft.triggered = now;
  draft.path_end_ns = attribution.summary.end.at_ns;
  draft.awaits_tie_overflow = standings.tie_overflow.has_value();
  Record& record = draft.record;
  record.generation = generation;
  record.triggered_ns = triggered_ns;
  record.duration_ns = duration_ns;
  record.usual_ns = usual_ns(duration_ns);
  const Nanos unexplained_ns =
      duration_ns - record.usual_ns.value_or(duration_ns) -
      std::max<Nanos>(attribution.summary.end.excess_ns - since.excess_ns, 0);
  if (unexplained_ns >= kLeastJudgedNs) {
    draft.unexplained_ns = unexplained_ns;
    for (std::uint64_t back = 2; back <= std::min(kOccasionalSteps + 1, durations_); ++back)
      draft.recent_steps_ns += durations_ns_[(durations_ - back) % durations_ns_.size()];
  }
  record.ready_last = standings.listed.front().arrival.node;
  record.error_ns =
      std::max(ready.estimate - ready.bounds.earliest, ready.bounds.latest - ready.estimate);
  if (standings.runner_up) record.margin_ns = ready.estimate - *standings.runner_up;

  std::size_t chains = 0;
  draft.heads[chains++] = standings.listed.front().arrival;
  for (std::size_t place = 1; place < standings.listed.size(); ++place) {
    const OpRef& tie = standings.listed[place].arrival;
    record.ties.add(tie.node);
    if (chains < kMaxChains - 1) draft.heads[chains++] = tie;
  }
  const Completer& waited = attribution.waited_on;
  record.waited_on = {waited.arrival.node, {},
                      waited.arrival.op,   waited.precondition,
                      waited.ready_ns,     waited.held_by,
                      waited.held_ns};
  draft.waited_end_ns = waited.busy_until_ns != 0 ? waited.busy_until_ns : draft.path_end_ns;
  for (const Stall& stall : waited.stalls.all()) {
    const bool is_the_op = waited.busy_until_ns != 0 && stall.kind == CauseKind::relay &&
                           stall.node == waited.arrival.node;
    if (!is_the_op) draft.way_up.add(stall);
  }
  draft.heads[chains] = waited.arrival;
  while (draft.heads[draft.waited_chain] != waited.arrival) ++draft.waited_chain;
  chains = std::max<std::size_t>(chains, draft.waited_chain + 1);
  if (walks_are_behind() && is_ordinary_generation(record, attribution, since)) chains = 0;
  draft.chain_count = static_cast<std::uint8_t>(chains);

  // Even a full batch waits for the timer, so that its walks do not hold up this trigger.
  if (unwalked_++ == 0) shared_.unwalked.push_back(this);
  const bool full = ++shared_.unwalked_generations >= kBatchGenerations;
  shared_.due = std::min(shared_.due, full ? now : now + kBatchNs);
}

bool Recorder::walks_are_behind() {
  if (crowded()) return true;
  if (drafts_.size() <= shared_.most_behind) return false;
  for (; returned_ + unwalked_ + 1 < drafts_.size(); ++returned_) {
    Draft& draft = drafts_[returned_];
    if (!std::ranges::all_of(draft.chains(), &Assembly::whole)) break;
  }
  return drafts_.size() - returned_ > shared_.most_behind;
}

void Recorder::start_walks() {
  ArrivalQuestions questions;
  for (; unwalked_ > 0; --unwalked_) {
    const Draft& draft = drafts_[drafts_.size() - unwalked_];
    if (draft.chain_count == 0) {
      questions.add(draft.record.generation, draft.heads[0]);
      if (draft.waited_chain > 0)
        questions.add(draft.record.generation, draft.heads[draft.waited_chain]);
    }
    for (std::size_t chain = 0; chain < draft.chain_count; ++chain) {
      const WalkId walk{id_, draft.record.generation, static_cast<std::uint8_t>(chain)};
      ByteWriter& out = shared_.post.compose(MessageType::walk);
      Walk{walk,
           shared_.post.self(),
           draft.heads[chain].op,
           draft.since.at_ns,
           draft.unexplained_ns,
           draft.recent_steps_ns}
          .encode(out);
      shared_.post.route_for(id_, draft.heads[chain].node, out.view());
    }
  }
  questions.send(id_, shared_.post);
}

Recorder::Draft* Recorder::find(Generation generation) {
  if (drafts_.empty()) return nullptr;
  // Drafts are consecutive unless some generations found no room.
  if (const Generation first = drafts_.front().record.generation; next_ - first == drafts_.size()) {
    return generation - first < drafts_.size() ? &drafts_[generation - first] : nullptr;
  }
  const auto found = std::ranges::lower_bound(
      drafts_, generation, {}, [](const Draft& draft) { return draft.record.generation; });
  return found != drafts_.end() && found->record.generation == generation ? &*found : nullptr;
}

void Recorder::add_tie_overflow(Generation generation, const NodeSet& nodes) {
  if (Draft* draft = find(generation)) {
    draft->record.ties.add(nodes);
    draft->awaits_tie_overflow = false;
    advance();
  }
}

void Recorder::on_fragment(const Fragment& fragment) {
  Draft* draft = find(fragment.id.generation);
  if (draft == nullptr || draft->ended || fragment.id.chain >= draft->chain_count) return;
  draft->assemblies[fragment.id.chain].add(fragment, shared_.names);
  if (draft == &drafts_.front()) advance();
}

void Recorder::advance() {
  while (drafts_.size() > unwalked_ &&
         (finish(drafts_.front()) || drop_if_overtaken(drafts_.front()))) {
    retire_front();
  }
}

void Recorder::pass_over_lost_walks(const std::string& failure) {
  failure_ = failure;
  advance();
}

bool Recorder::drop_if_overtaken(const Draft& draft) {
  const auto is_back = [&](Draft& later) {
    return &later != &draft && later.chain_count > 0 &&
           std::ranges::all_of(later.chains(), &Assembly::whole);
  };
  if (!failure_ || draft.has_chains || shared_.post.now() - draft.triggered <= kBehindNs ||
      std::none_of(drafts_.rbegin(), drafts_.rend(), is_back)) {
    return false;
  }
  drop(std::string(drop_text::kUnwalkedSince) + *failure_);
  return true;
}

void Recorder::on_peer_answer(ByteReader& in) {
  peers_.on_answer(in);
  advance();
}

void Recorder::on_pause_answer(ByteReader& in) {
  if (drafts_.empty() || !drafts_.front().has_causes) return;
  senders_.on_answer(drafts_.front().record, in);
  advance();
}

void Recorder::on_arrival_answer(ByteReader& in) {
  const ArrivalAnswer answer = ArrivalAnswer::decode(in);
  for (const auto& [generation, kind] : answer.kinds) {
    Draft* draft = find(generation);
    if (draft == nullptr) continue;
    if (draft->heads[0].node == answer.node) draft->ready_last_kind = kind;
    if (draft->heads[draft->waited_chain].node == answer.node) draft->waited_on_kind = kind;
  }
  advance();
}

void Recorder::review_peers(LocalTime now) {
  if (!peers_.awaits_answers() && !senders_.awaits_brief_answers()) return;
  // This node has stood still, perhaps before its questions had left.
  if (now - answers_due_ > kLateTimerNs && !std::exchange(has_waited_again_, true))
    answers_due_ = now + kPeerTimeoutNs;
  if (now < answers_due_)
    return void(shared_.answers_due = std::min(shared_.answers_due, answers_due_));
  senders_.give_up(now);
  if (waits_out_a_stall(now)) {
    answers_due_ = now + kPeerTimeoutNs;
    shared_.answers_due = std::min(shared_.answers_due, answers_due_);
  } else {
    peers_.give_up();
  }
  advance();
}

// What has silenced some members may have stopped the barrier too. Then few records wait behind
// this one, which can have its cause once they are back, as it would if its walk had met the stall.
bool Recorder::waits_out_a_stall(LocalTime now) {
  if (failure_ || !usual_ns_ || drafts_.empty() || !peers_.depends_on_members()) return false;
  const bool stands_still =
      now - drafts_.back().triggered > std::max(2 * *usual_ns_, kHurriedPeerTimeoutNs / 2);
  // The answers come a little after it has gone on.
  return std::exchange(has_stood_still_, stands_still) || stands_still;
}

bool Recorder::finish(Draft& draft) {
  if (draft.chain_count == 0) return finish_unwalked(draft);
  if (draft.has_causes) return hand_over(draft.record);
  if (draft.has_chains) return conclude(draft);
  const std::span<Assembly> chains = draft.chains();
  if (draft.awaits_tie_overflow || !std::ranges::all_of(chains, &Assembly::whole)) return false;
  Record& record = draft.record;
  if (const auto gone = std::ranges::find_if(chains, &Assembly::empty); gone != chains.end()) {
    const NodeId node = draft.heads[static_cast<std::size_t>(gone - chains.begin())].node;
    drop(fmt::format(drop_text::kArrivalForgotten, raw(node)));
    return true;
  }
  bool named = true;
  for (Assembly& chain : chains) {
    if (!draft.ended) chain.end(record.generation, held_, draft.since, lost_);
    named = chain.name(shared_.names, id_) && named;
  }
  draft.ended = true;
  if (!named) return false;

  take_chains(draft);
  return conclude(draft);
}

// Its chain is that of an ordinary row, as in record/columns.h.
bool Recorder::finish_unwalked(Draft& draft) {
  if (draft.awaits_tie_overflow || !draft.ready_last_kind || !draft.waited_on_kind) return false;
  const auto name = [&](KindId kind, NodeId node) {
    static const Label kForgotten("(not known)");
    return kind == KindId{} ? &kForgotten : shared_.names.find(raw(kind), node, id_);
  };
  Record& record = draft.record;
  WaitedOn& waited_on = record.waited_on.value();
  const Label* ready_last_op = name(*draft.ready_last_kind, record.ready_last);
  const Label* waited_on_op = name(*draft.waited_on_kind, waited_on.node);
  if (ready_last_op == nullptr || waited_on_op == nullptr) return false;
  waited_on.op = *waited_on_op;
  Chain& chain = record.chains.emplace_back();
  chain.links.push_back(
      {.node = record.ready_last, .op = *ready_last_op, .delayed_by = DelayedBy::folded});
  chain.fold = Fold{.total_ns = record.duration_ns};
  save(record);
  return true;
}

void Recorder::take_chains(Draft& draft) {
  Record& record = draft.record;
  draft.has_chains = true;
  record.chains.reserve(draft.chain_count);
  for (Assembly& chain : draft.chains()) {
    const ChainTail& tail = tails_[record.chains.size()] = chain.take_tail();
    Chain& taken = record.chains.emplace_back(chain.take());
    unmark_hidden_delays(taken, taken.links.size() - tail.folded.size());
  }
  record.waited_on.value().op = record.chains[draft.waited_chain].links.front().op;
  // Records wait for their answers in turn, which must not take longer than they took to come.
  const bool has_time = overdrawn_ns_ <= record.duration_ns;
  peers_.set_has_time(has_time);
  senders_.set_has_time(has_time);
  peers_.ask_about_links(record, tails_, draft.path_end_ns, draft.waited_end_ns, draft.since.at_ns);
  await_peers(draft);
}

bool Recorder::behind(const Draft& draft) {
  return shared_.post.now() - draft.triggered > kBehindNs || crowded();
}

void Recorder::await_peers(const Draft& draft) {
  if (!asked_ && (peers_.awaits_answers() || senders_.awaits_answers()))
    asked_ = shared_.post.now();
  if (!peers_.awaits_answers() && !senders_.awaits_brief_answers()) return;
  has_waited_again_ = has_stood_still_ = false;
  answers_due_ = shared_.post.now() + (behind(draft) ? kHurriedPeerTimeoutNs : kPeerTimeoutNs);
  shared_.answers_due = std::min(shared_.answers_due, answers_due_);
}

// Of the chain that has the causes.
std::vector<Nanos> Recorder::folded_ages_ns(const Draft& draft) const {
  const Link& head = draft.record.chains.front().links.front();
  std::vector<Nanos> ages_ns;
  for (std::size_t chain = 0; chain < draft.chain_count; ++chain) {
    if (draft.heads[chain] != OpRef{head.node, head.op_id}) continue;
    const Nanos end_ns = chain == draft.waited_chain ? draft.waited_end_ns : draft.path_end_ns;
    for (const Outlier& outlier : tails_[chain].folded)
      ages_ns.push_back(std::max<Nanos>(end_ns - outlier.end.at_ns, 0));
    break;
  }
  return ages_ns;
}

bool Recorder::conclude(Draft& draft) {
  if (closed_) peers_.give_up();
  if (peers_.awaits_answers()) return false;
  Record& record = draft.record;
  peers_.judge_links(record);
  if (!choose_cause(record, tails_, draft.waited_chain, draft.way_up)) {
    drop(std::string(drop_text::kTooManyDelays));
    return true;
  }
  draft.has_causes = true;
  // A record that a pause or a death has held up has time to ask.
  if (record.cause) peers_.ask_about_causes(record, asked_behind_ns_ > kBehindNs || crowded());
  senders_.ask(record, draft.way_up, draft.triggered, behind(draft), folded_ages_ns(draft));
  await_peers(draft);
  return hand_over(record);
}

bool Recorder::hand_over(Record& record) {
  // The sender in a long delay is waited for as a walk is, or the wrong thing may be blamed.
  if (closed_) peers_.give_up();
  if (peers_.awaits_answers() || (senders_.awaits_answers() && !closed_)) return false;
  senders_.do_without_witnesses(record);
  const CommonExcess common = peers_.divide_causes(record, senders_.paused_times());
  absorbed_delays_.remove_from(record, common);
  repeated_pauses_.remove_from(record, common);
  unmark_uncharged_runs(common, record);
  held_.add(record,
            std::clamp(kAllHeldLinks / shared_.recorders, kFewestHeldLinks, kMostHeldLinks));
  save(record);
  return true;
}

void Recorder::save(Record& record) {
  if (const Nanos folded_ns = window_.shares().add_chain(record); folded_ns > 0) {
    window_.shares().add_like({}, &PathShare::path_ns, static_cast<double>(folded_ns));
  }
  window_.count(record.generation, record.triggered_ns, record.duration_ns);
  sink_.append(id_, std::move(record));
  ++owed_;
  if (window_.full()) sink_.add_totals(window_.take(name_));
}

void Recorder::drop(const std::string& reason) {
  sink_.drop(id_, owed_, reason);
  lost_ = owed_;
  ++owed_;
}

void Recorder::retire_front() {
  const Nanos earned_ns = drafts_.front().record.duration_ns / 2;
  const bool was_behind = behind(drafts_.front());
  drafts_.pop_front();
  if (returned_ > 0) --returned_;
  const LocalTime now = shared_.post.now();
  const Nanos waited_ns =
      std::min(now - std::exchange(asked_, std::nullopt).value_or(now), kPeerTimeoutNs);
  overdrawn_ns_ = crowded() ? std::max<Nanos>(overdrawn_ns_ + waited_ns - earned_ns, 0) : 0;
  asked_behind_ns_ = was_behind ? asked_behind_ns_ + std::min(waited_ns, kBehindNs / 4) : 0;
  held_up_ = now - std::exchange(retired_, now) > kPeerTimeoutNs || held_up_;
  for (const Generation next = drafts_.empty() ? next_ : drafts_.front().record.generation;
       owed_ < next;) {
    drop(std::string(held_up_ ? drop_text::kWalksHeldUp : drop_text::kTooManyTriggers));
  }
  const bool drops_to_come = next_ - owed_ > drafts_.size();
  if (drafts_.size() < kBatchGenerations && !drops_to_come) held_up_ = false;
}

void Recorder::stop(const std::string& reason) {
  unwalked_ = returned_ = 0;
  drafts_.clear();
  held_ = {};
  stopped_ = reason;
  drop_the_rest();
}

void Recorder::drop_the_rest() noexcept try {
  while (owed_ < next_) drop(*stopped_);
} catch (const std::exception&) {
  // The sink may be what ran out of memory. The next generation, or close(), tries again.
}

void Recorder::close(const std::string& failure) {
  if (std::exchange(closed_, true)) return;
  unwalked_ = 0;
  try {
    for (; !drafts_.empty(); retire_front()) {
      if (!finish(drafts_.front())) drop(std::string(drop_text::kUnwalkedSince) + failure);
    }
    if (!stopped_ && window_.worth_storing()) sink_.add_totals(window_.take(name_));
  } catch (const std::exception& error) {
    stop(fmt::format(drop_text::kRecorderFailed, error.what()));
  }
  if (stopped_) drop_the_rest();
  // With generations unaccounted for, the barrier must not read as complete.
  sink_.close(id_, failure.empty() && owed_ < next_ ? stopped_.value_or("") : failure);
}

}  // namespace lastin
