#include "mpi/reduction.h"

#include <algorithm>
#include <utility>

namespace lastin::mpi {
namespace {

// Covers the conversion of the counter, and the language binding before the wrapper.
constexpr Nanos kEntryErrorNs = 200;
// A collective that is started and then left open does not hold up the later ones for longer.
constexpr Nanos kOpenRequestNs = kSecond;
constexpr Nanos kStuckNs = 300 * kMilli;
constexpr std::size_t kBatchBytes = 32 << 10;
constexpr std::size_t kMaxEarlyResults = 4'096;
constexpr std::uint64_t kDistantOps = 1'000;
constexpr std::size_t kDistantArrivals = 16;

}  // namespace

Reduction::Reduction(std::shared_ptr<Communicator> communicator, const Context& context)
    : communicator_(std::move(communicator)),
      context_(context),
      post_(context.core.mesh()),
      tree_(context.core.config().layout->tree(communicator_->members)),
      parent_(tree_.parent(post_.self())),
      stragglers_(communicator_->id, tree_, post_) {
  communicator_->reduction = this;
  for (const NodeId child : tree_.children(post_.self())) {
    children_.push_back({child});
    context.core.mesh().watch(child);
  }
  if (parent_) {
    context.core.mesh().watch(*parent_);
  } else {
    scribe_ = std::make_unique<Scribe>(*communicator_, context.core, context.registry);
  }
}

std::uint64_t Reduction::enter(LocalTime time, OpId op, bool generation, bool blocking) {
  turns_.push_back({.entered = time, .op = op, .generation = generation, .blocking = blocking});
  if (generation) {
    if (scribe_) scribe_->open();
    if (raw(op) - last_arrival_.depth >= kDistantOps) {
      if (distant_arrivals_.size() == kDistantArrivals) distant_arrivals_.pop_front();
      distant_arrivals_.emplace_back(entered_generations_, last_arrival_);
    }
    last_arrival_ = {raw(op), time - context_.start};
    ++entered_generations_;
  }
  return released_ + turns_.size() - 1;
}

std::optional<Milestone> Reduction::previous_arrival(Generation generation) const {
  for (const auto& [next, arrival] : distant_arrivals_) {
    if (next == generation) return arrival;
  }
  return std::nullopt;
}

void Reduction::complete(std::uint64_t turn, LocalTime time, WaitId wait) {
  if (turn >= released_) {
    turns_[turn - released_].completed = time;
    turns_[turn - released_].wait = wait;
  } else if (const auto early = early_.extract(turn)) {
    const auto& [lead, crossed] = early.mapped();
    context_.ledger.tell(wait, &lead, crossed ? &*crossed : nullptr);
  } else {
    context_.ledger.tell(wait, nullptr);
  }
}

Reduction::Batch Reduction::decode_batch(NodeId from, const Bracket& bracket, ByteReader& in) {
  return {from, &bracket, decode_peer_time(in), in.count(), std::string(in.rest())};
}

void Reduction::on_batch(Batch batch) {
  const auto child = std::ranges::find(children_, batch.from, &Child::node);
  if (child == children_.end() || batch.turns == 0) throw Malformed("a batch fits no communicator");
  child->turns += batch.turns;
  child->batches.push_back(std::move(batch));
}

void Reduction::contest(const Turn& turn) {
  const LocalTime at = turn.entered;
  contest_.add({{post_.self(), turn.op}, {at, {at - kEntryErrorNs, at + kEntryErrorNs}}});
  hold_ = context_.absences.longest(at, turn.completed);
  for (Child& child : children_) {
    if (child.batches.empty()) throw Malformed("a batch is shorter than it says");
    const Batch& batch = child.batches.front();
    ByteReader in(std::string_view(batch.bytes).substr(child.offset));
    standings_.decode(batch.base, *batch.bracket, in);
    contest_.add(child.node, standings_);
    if (standings_.crowd) child.crowd = NodeSet::decode(in);
    const std::optional<Hold> hold = decode_hold(batch.base, *batch.bracket, in);
    if (hold && (!hold_ || hold->end > hold_->end)) hold_ = hold;
    child.offset = in.done() ? 0 : batch.bytes.size() - in.remaining();
    if (in.done()) child.batches.pop_front();
  }
  CrowdParts parts;
  contest_.finish(context_.core.config().tie_ns, standings_, parts);
  crowd_ = std::move(parts.nodes);
  for (const NodeId node : parts.children) {
    crowd_.add(std::ranges::find(children_, node, &Child::node)->crowd);
  }
}

void Reduction::advance(LocalTime now, bool ending) {
  std::uint64_t end = released_ + turns_.size();
  for (const Child& child : children_) end = std::min(end, child.turns);
  std::uint64_t count = 0;
  const Note note = parent_ ? Note::batch : Note::results;
  for (; passed_ < end; ++passed_) {
    const Turn& turn = turns_[passed_ - released_];
    const bool left_open = ending || (!turn.blocking && now - turn.entered > kOpenRequestNs);
    if (turn.completed == LocalTime::never() && !left_open) break;
    if (scribe_ && turn.generation && !scribe_->ready()) break;
    contest(turn);
    if (parent_) {
      standings_.encode(now, out_);
      if (standings_.crowd) crowd_.encode(out_);
      encode(hold_, now, out_);
    } else {
      const auto& [arrival, ready] = standings_.listed.front();
      const Lead lead{arrival, ready.estimate, ready.estimate - ready.bounds.earliest, hold_};
      if (turn.generation) {
        // Only now is every member sure to have heard of the communicator.
        if (released_generations_ == Generation{}) on_name(scribe_->name());
        scribe_->add(ready.estimate - context_.start, standings_, crowd_, now);
      }
      encode(lead, now, out_);
      release(lead);
    }
    ++count;
    if (out_.size() >= kBatchBytes) send(note, now, std::exchange(count, 0));
  }
  send(note, now, count);
}

void Reduction::send(Note note, LocalTime base, std::uint64_t turns) {
  if (turns == 0) return;
  ByteWriter& out = compose(post_, note);
  out.fixed(communicator_->id);
  lastin::encode(base, out);
  out.varint(turns);
  out.bytes(out_.view());
  out_.clear();
  if (note == Note::batch) return post_.send(*parent_, out.view());
  for (const Child& child : children_) post_.send(child.node, out.view());
}

void Reduction::on_results(const Bracket& bracket, ByteReader& in) {
  const PeerTime base = decode_peer_time(in);
  const std::uint64_t count = in.at_most(passed_ - released_);
  const LocalTime now = post_.now();
  for (std::uint64_t i = 0; i < count; ++i) {
    const Lead lead = decode_lead(base, bracket, in);
    if (!children_.empty()) encode(lead, now, out_);
    release(lead);
  }
  send(Note::results, now, count);
}

void Reduction::release(const Lead& lead) {
  const Turn& turn = turns_.front();
  const Crossed crossed{communicator_->id, released_generations_, turn.blocking};
  if (turn.completed == LocalTime::never()) {
    if (early_.size() == kMaxEarlyResults) early_.erase(early_.begin());
    early_[released_] = {lead, turn.generation ? std::optional(crossed) : std::nullopt};
  } else {
    context_.ledger.tell(turn.wait, &lead, turn.generation ? &crossed : nullptr);
  }
  if (turn.generation) ++released_generations_;
  turns_.pop_front();
  ++released_;
}

void Reduction::on_name(std::string_view name) {
  context_.core.profiler()->names().define(raw(communicator_->id), Label(name));
  ByteWriter& out = compose(post_, Note::name);
  out.fixed(communicator_->id);
  out.bytes(name);
  for (const Child& child : children_) post_.send(child.node, out.view());
}

void Reduction::review(LocalTime now) {
  std::vector<Stragglers::Subtree> subtrees;
  subtrees.reserve(children_.size());
  for (const Child& child : children_) subtrees.push_back({child.node, child.turns});
  const Stragglers::Own own{released_, released_ + turns_.size(),
                            !turns_.empty() && now - turns_.front().entered > kStuckNs,
                            entered_generations_ != Generation{}};
  const NodeSet missing = stragglers_.review(own, subtrees, context_.core.silent_peers());
  if (scribe_) scribe_->waiting_for(missing);
}

}  // namespace lastin::mpi
