#include "agent/reduce/communicators.h"

#include <fmt/format.h>

#include <utility>

namespace lastin::agent {
namespace {

using timeline::Origin;

constexpr std::array kOriginWords{"dup",   "split", "create", "cart",
                                  "graph", "merge", "group",  "inter"};
constexpr std::uint64_t kFurthestCrossing = 4'000'000;
// Walks may still cross a communicator that has been freed.
constexpr std::size_t kKeptRetired = 2'048;
constexpr std::size_t kMostSearchedForCrossing = 4'096;
constexpr std::size_t kWorthReducing = 128;
// After a late turn there can be tens of thousands, which must not all be held at once.
constexpr std::size_t kMostStirred = 2'048;
constexpr std::size_t kMostOverdrawn = 8'192;  // Likewise.
constexpr std::size_t kMostSpareRows = 32'768;
// Half of what a rank keeps for an agent that is late.
constexpr std::uint64_t kMostUnread = 4 * decltype(timeline::Segment::arrivals)::kSize;
constexpr std::uint64_t kKeptBySkim = 65'536;
// Once an agent has read so often, all have met.
constexpr std::uint64_t kReadsAroundMeeting = 30;
// Rows that have not come by then, from agents that all answer, never will.
constexpr std::uint32_t kReviewsForRows = 25;
// Reports of laggards take a review for each level below. To tell of a communicator that has no
// barrier yet makes one, which is worth it only for a longer wait.
constexpr std::uint32_t kPatience = 5;
constexpr std::uint32_t kPatienceUnbound = 20;
constexpr std::uint32_t kReviewsOfAChange = kPatienceUnbound + 5;

std::pair<std::uint32_t, std::uint64_t> place_of(std::uint64_t id) {
  return {timeline::generation_key(id, 0), id};
}

std::pair<std::uint64_t, std::uint64_t> place_in_group(const Communicator& communicator) {
  return {communicator.reduction.group()->hash, communicator.serial};
}

// While it makes communicators, a rank keeps all since the last checkpoint until its spill comes
// round. This is how much it keeps so, if changes would be lost with that.
std::uint64_t kept_for_changes(Rank& rank) {
  const timeline::Segment& segment = rank.reader().segment();
  const timeline::SegmentReader::Position read = rank.reader().position();
  const bool needed = segment.changes.lapped(read.changes) && segment.spill.holds(read.arrivals);
  return needed ? rank.reader().written_since({segment.arrivals_read}) : 0;
}

std::string made_name(const timeline::Change::Creation& creation, const Communicator* parent,
                      Rank& rank) {
  if (creation.origin == Origin::world) return "world";
  if (creation.origin == Origin::persistent) return {};
  if (creation.origin > Origin::world) throw Malformed("a communicator has no known origin");
  const char* word = kOriginWords.at(raw(creation.origin));
  const NodeSet& members = rank.group(creation.members).members;
  const std::uint32_t lowest = members.ranges().front().first;
  if (creation.origin >= Origin::group) {
    const NodeSet& local = rank.group(creation.own_side).members;
    const NodeSet remote = members.without(local);
    const std::uint64_t groups =
        hash_name(fmt::format("{} {} {}", std::min(local, remote).to_string(),
                              std::max(local, remote).to_string(), creation.tag));
    return fmt::format("{}{}.rank{}.{:016x}", word, creation.ordinal, lowest, groups);
  }
  if (parent == nullptr) throw Malformed("a communicator has no parent");
  std::string suffix = fmt::format("{}{}", word, creation.ordinal);
  if (members != parent->reduction.group()->members) suffix += fmt::format(".rank{}", lowest);
  return joined_name(parent->made_name, suffix);
}

}  // namespace

// Takes one rank's arrivals and changes.
class Communicators::Reader final : public timeline::SegmentReader::Listener {
 public:
  Reader(Communicators& owner, Rank& rank)
      : owner_(owner), rank_(rank), slots_(owner.slots_[rank.id()]) {}

  void on_arrivals(const timeline::Arrivals& read) override {
    if (is_ignored(read.communicator)) return;
    timeline::Arrivals arrivals = read;
    Slot& slot = live(arrivals.communicator);
    if (std::exchange(slot.stood_in, false) &&
        arrivals.first + 1 == static_cast<std::uint32_t>(slot.column->end())) {
      arrivals = {arrivals.communicator, arrivals.first + 1, arrivals.ticks.subspan(1),
                  arrivals.work.subspan(1)};
      if (arrivals.ticks.empty()) return;
    }
    owner_.stir(*slot.communicator);
    Column& column = *slot.column;
    const auto missed = static_cast<std::uint32_t>(arrivals.first - column.end());
    if (missed != 0) skip(slot, missed);
    owner_.marks_.on_arrivals(rank_, *slot.communicator, owner_.whole_of(*slot.communicator),
                              column.end(), arrivals.ticks);
    column.add(arrivals);
    rank_.meetings().note(*slot.communicator->reduction.group(), arrivals.ticks, column.end());
    if (leads(*slot.communicator)) {
      Communicator& whole = owner_.whole_of(*slot.communicator);
      if (!whole.entered) whole.first_entered_ticks = arrivals.ticks.front();
      on_entered(slot);
    }
    Reduction& reduction = slot.communicator->reduction;
    if (arrivals.ticks.size() >= kWorthReducing && reduction.group()->local.back() == rank_.id()) {
      filled_ = &reduction;
    }
  }
  // A communicator whose last column has just got many arrivals.
  [[nodiscard]] Reduction* filled() const { return filled_; }

  void on_created(std::uint16_t index, std::uint64_t ticks,
                  const timeline::Change::Creation& creation) override {
    if (owner_.lost_changes_) return;
    Communicator& made = owner_.all_[place_of(creation.id)];
    const Group& group = rank_.group(creation.members);
    if (made.serial == 0) {
      if (group.local.empty()) throw Malformed("a rank is no member");
      made.made_name = made_name(
          creation, creation.parent != 0 ? live(creation.parent).communicator : nullptr, rank_);
      owner_.make(creation.id, group);
    }
    if (index >= slots_.size()) slots_.resize(index + 1);
    if (made.reduction.group() != &group || slots_[index].column != nullptr || made.unmade-- == 0) {
      throw Malformed("a communicator was made twice");
    }
    slots_[index] = {&made, &made.reduction.column(rank_.id())};
    if (creation.origin == Origin::persistent) add_part(live(creation.parent), made);
    if (creation.origin != Origin::inter)
      owner_.marks_.on_created(rank_, group, *rank_.op(creation.op).kind);
    if (!leads(made)) return;
    made.site = rank_.op(creation.op).kind->site;
    made.created_ticks = ticks;
    // The world is listed even if it has no generation.
    if (creation.origin == Origin::world && !group.parent) owner_.barriers_.bind(made);
  }

  void on_named(std::uint16_t index, std::uint64_t ticks, std::string_view name) override {
    if (owner_.lost_changes_) return;
    Communicator& named = *live(index).communicator;
    if (!leads(named) || named.reduction.group()->parent || named.made_name == "world") return;
    if (named.entered || named.whole) return;
    named.own_name = name;
    named.named_ticks = ticks;
    owner_.barriers_.on_named(named);
  }

  void on_freed(std::uint16_t index, std::uint64_t ticks, std::uint64_t generations) override {
    if (is_ignored(index)) return;
    const Slot slot = live(index);
    slots_[index] = {};
    Communicator& freed = *slot.communicator;
    if (slot.stood_in) generations = std::max(generations, slot.column->end());
    if (generations != slot.column->end()) skip(slot, generations - slot.column->end());
    if (leads(freed)) {
      freed.freed_ticks = ticks;
      if (generations > 0) on_entered(slot);
    }
    freed.generations = generations;
    if (--freed.unfreed == 0) owner_.on_all_freed(freed);
    owner_.stir(freed);
  }

  void on_refused(std::uint16_t index, std::uint64_t generation) override {
    if (is_ignored(index)) return;
    Slot& slot = live(index);
    if (generation + 1 == slot.column->end()) {
      slot.stood_in = !slot.column->take_back_last();
      const Communicator& refused = *slot.communicator;
      if (!slot.stood_in && refused.strands && leads(refused)) {
        refused.strands->take_back(*refused.strand);
      }
    } else if (rank_.reader().skipped() == 0) {
      throw Malformed("a call was refused that was not made");
    }
  }

 private:
  // Once changes have been lost, a slot may be another communicator's by now.
  [[nodiscard]] bool is_ignored(std::uint16_t index) const {
    if (!owner_.lost_changes_) return false;
    if (index >= slots_.size() || slots_[index].column == nullptr) return true;
    const Communicator& known = *slots_[index].communicator;
    return known.whole || known.id != rank_.reader().segment().latest_ids[index];
  }
  [[nodiscard]] Slot& live(std::uint16_t index) const {
    if (index >= slots_.size() || slots_[index].column == nullptr) [[unlikely]] {
      throw Malformed("a communicator is not known");
    }
    return slots_[index];
  }
  [[nodiscard]] bool leads(const Communicator& communicator) const {
    return communicator.reduction.group()->local.front() == rank_.id();
  }
  // These two are for the lowest member here.
  void on_entered(const Slot& slot) const {
    Communicator& entered = *slot.communicator;
    if (entered.strands) entered.strands->on_entered(entered.strand, slot.column->end());
    if (!std::exchange(entered.entered, true)) owner_.whole_of(entered).entered = true;
  }
  static void add_strand(const Slot& parent, Communicator& part) {
    Communicator& whole = *parent.communicator;
    if (!whole.strands) {
      whole.strand = std::make_shared<Strand>(whole.id, whole.reduction.open());
      whole.strands = std::make_shared<Strands>(whole.reduction.open());
      whole.strands->on_entered(whole.strand, parent.column->end());
    }
    part.strand = std::make_shared<Strand>(part.id, 0);
    part.strands = whole.strands;
  }
  void add_part(const Slot& parent, Communicator& part) const {
    Communicator& whole = *parent.communicator;
    if (whole.whole || &whole == &part || whole.reduction.group() != part.reduction.group()) {
      throw Malformed("a persistent collective is not its communicator's");
    }
    whole.has_parts = true;
    part.whole = whole.id;
    if (leads(part) && !part.reduction.group()->parent) add_strand(parent, part);
  }
  void skip(const Slot& slot, std::uint64_t missed) const {
    if (missed > rank_.reader().skipped()) throw Malformed("generations are out of order");
    slot.column->drop_before(slot.column->end() + missed);
    slot.communicator->reduction.explain_jump(kOverwritten);
  }

  Communicators& owner_;
  Rank& rank_;
  std::vector<Slot>& slots_;
  Reduction* filled_ = nullptr;
};

Communicators::Communicators(Post& post, Ranks& ranks, const RunClock& clock, OpKinds& kinds,
                             Placement& placement, Barriers& barriers, Nanos tie_ns,
                             RedoLog& checkpoints)
    : post_(post),
      ranks_(ranks),
      clock_(clock),
      kinds_(kinds),
      placement_(placement),
      barriers_(barriers),
      tie_ns_(tie_ns),
      group_waits_(post, ranks, placement),
      marks_(ranks, clock, placement),
      redo_(checkpoints) {
  inherit_checkpoints();
}

Communicator& Communicators::make(std::uint64_t id, const Group& group) {
  Communicator& made = all_[place_of(id)];
  made.reduction.begin(group, ranks_);
  made.id = id;
  made.unmade = made.unfreed = group.local.size();
  made.serial = ++serials_;
  made.predates_meeting = reads_ < kReadsAroundMeeting || skipped_to_ticks_;
  barriers_.recall(made);
  keep_active(made);
  return made;
}

// Returns whether there may be more.
bool Communicators::read_some(Rank& rank, std::uint64_t now_ticks, bool reduce) try {
  Reader reader(*this, rank);
  const bool more = rank.reader().read_arrivals(now_ticks, reader);
  if (Reduction* filled = reader.filled(); reduce && filled != nullptr) {
    filled->offer(spare_rows_);
    filled->reduce_columns(clock_, tie_ns_);
  }
  return more;
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("rank {}: {}", raw(rank.id()), error.what()));
}

// Much is left for a successor to start in, and more if one turn has already failed to catch up.
bool Communicators::runs_out_of_room(bool new_turn) {
  constexpr std::uint64_t kRoom = decltype(timeline::Segment::spill)::Items::kSize;
  std::uint64_t kept = 0;
  for (Rank& rank : ranks_.all()) kept = std::max(kept, kept_for_changes(rank));
  const std::uint64_t before = new_turn ? std::exchange(kept_for_changes_, kept) : 0;
  return kept > kRoom / 2 || (before > 0 && kept > std::max(2 * before, kRoom / 8));
}

// Each takes over a kilobyte, and makes every checkpoint and a successor's start longer.
bool Communicators::is_crowded() const {
  constexpr std::size_t kMostFreedAndAwaited = 32'768;
  std::size_t most_in_use = 0;
  for (const auto& [rank, slots] : slots_) most_in_use += slots.size();
  return all_.size() > most_in_use + kMostFreedAndAwaited;
}

// A little of each rank in turn, so that columns are reduced while they are still in the cache.
bool Communicators::read(Walker& walker) {
  if (lag_.loses_ground(clock_.horizon(), is_crowded()) || runs_out_of_room(true)) return false;
  marks_.read();
  delays_.update(ranks_, clock_);
  for (bool more = true; std::exchange(more, false);) {
    if (stirred_.size() >= kMostStirred) {
      if (runs_out_of_room(false)) return false;
      advance(walker);
      barriers_.commit();
    }
    for (Rank& rank : ranks_.all()) {
      more = read_some(rank, clock_.horizon_ticks(), true) || more;
    }
  }
  ++reads_;
  checkpoint_if_due();
  return true;
}

bool Communicators::must_skim() const {
  return std::ranges::any_of(ranks_.all(), [](Rank& rank) {
    return rank.reader().written_since({rank.reader().segment().arrivals_read}) > kMostUnread;
  });
}

void Communicators::skim(const std::string& reason, bool keep_some) {
  for (Rank& rank : ranks_.all()) rank.reader().snapshot();
  const std::uint64_t now_ticks = ranks_.host().read_clocks().ticks;
  for (bool more = true; std::exchange(more, false);) {
    if (!keep_some) forget_freed(reason);
    for (Rank& rank : ranks_.all()) more = read_some(rank, now_ticks, false) || more;
  }
  marks_.skip_all();
  const std::vector<Communicator*> all = live();
  for (Communicator* communicator : all) {
    const bool stays = keep_some && !communicator->whole && !communicator->has_parts &&
                       (communicator->reduction.backlog() + 16) * all.size() <= kKeptBySkim;
    if (!stays) abandon(*communicator, reason);
  }
  forget_abandoned(kKeptRetired);
  checkpoint_if_due();
}

void Communicators::count(const std::string& reason) {
  const auto skip_lost_changes = [&] {
    bool any = false;
    for (Rank& rank : ranks_.all()) any = rank.reader().skip_lost_changes() || any;
    lost_changes_ = lost_changes_ || any;
    return any;
  };
  skip_lost_changes();
  // Each rank's loss shows only when it is read. What is left waits for the next turn.
  for (std::size_t tries = 0; tries <= ranks_.all().size(); ++tries) {
    try {
      return skim(reason, false);
    } catch (const std::runtime_error&) {
      if (!skip_lost_changes()) throw;
    }
  }
}

// While they are in the cache, which makes a skim several times as quick as reading.
void Communicators::forget_freed(const std::string& reason) {
  skipped_to_ticks_ = skipped_to_ticks_.value_or(0);
  std::ranges::sort(stirred_, {}, &Communicator::serial);
  for (Communicator* communicator : std::exchange(stirred_, {})) {
    communicator->stirred = false;
    if (communicator->unfreed > 0 || communicator->retired) continue;
    abandon(*communicator, reason);
    skipped_to_ticks_ = communicator->freed_ticks;
  }
  forget_abandoned(0);
}

void Communicators::forget_abandoned(std::size_t kept) {
  std::erase_if(stirred_, [](const Communicator* communicator) { return communicator->retired; });
  forget_retired(kept);
  if (active_.size() > 2 * all_.size())
    std::erase_if(active_, [&](std::uint64_t id) { return find(id) == nullptr; });
}

void Communicators::abandon(Communicator& communicator, const std::string& reason) {
  Reduction& reduction = communicator.reduction;
  const bool freed = communicator.unfreed == 0;
  reduction.explain_jump(reason);
  reduction.abandon(freed ? communicator.generations : std::nullopt);
  if (communicator.strands) communicator.strands->abandon();
  const std::uint64_t entered =
      communicator.strands ? communicator.strands->entered() : reduction.entered_by_all_here();
  // Members on other hosts may never enter the latest.
  const std::uint64_t triggered = freed || entered == 0 ? entered : entered - 1;
  if (!reduction.group()->parent && triggered > 0) {
    Communicator& whole = whole_of(communicator);
    ColumnRecorder& recorder = barriers_.bind(whole);
    recorder.drop_before(whole.base + triggered, reason);
  }
  retire_if_finished(communicator);
}

void Communicators::on_all_freed(Communicator& communicator) {
  if (!gap_reason_ || !communicator.predates_meeting) return;
  maybe_forgotten_[place_in_group(communicator)] = &communicator;
  reviews_in_touch_ = 0;
}

// Agents pass rows on in the order of making. So if a later one's have come, these never will.
// Their barriers must be vacant for it, and a persistent collective holds up all of its
// communicator.
void Communicators::give_up_before(const Communicator& later) {
  const auto place = place_in_group(later);
  const std::uint64_t entered_ticks = later.whole ? later.created_ticks : later.first_entered_ticks;
  for (auto next = maybe_forgotten_.lower_bound({place.first, 0});
       next != maybe_forgotten_.end() && next->first < place;) {
    Communicator& earlier = *(next++)->second;
    if (earlier.freed_ticks <= entered_ticks) abandon(earlier, *gap_reason_);
  }
}

void Communicators::give_up_forgotten() {
  for (const auto& [serial, communicator] : std::exchange(maybe_forgotten_, {})) {
    abandon(*communicator, *gap_reason_);
  }
}

void Communicators::shed_backlog(std::uint64_t most) {
  std::uint64_t backlog = 0;
  const std::vector<Communicator*> all = active();
  for (const Communicator* communicator : all) backlog += communicator->reduction.backlog();
  if (backlog <= most) return;
  for (Communicator* communicator : all) {
    Reduction& reduction = communicator->reduction;
    if (2 * reduction.backlog() < backlog / all.size()) continue;
    const std::vector<NodeId> awaited = reduction.awaited_children();
    reduction.explain_jump(fmt::format(
        "{} was stopped, cut off or too slow, and the others had no room to wait for it",
        agent_name(awaited.empty() ? placement_.self() : awaited.front())));
    reduction.shed();
  }
}

std::vector<Communicator*> Communicators::live() {
  std::vector<Communicator*> live;
  for (auto& [place, communicator] : all_) {
    if (communicator.serial != 0 && !communicator.retired) live.push_back(&communicator);
  }
  std::ranges::sort(live, {}, &Communicator::serial);
  return live;
}

std::vector<Communicator*> Communicators::active() {
  std::vector<Communicator*> active;
  std::erase_if(active_, [&](std::uint64_t id) {
    Communicator* const found = find(id);
    if (found == nullptr || found->retired) return true;
    found->reviews_left > 0U ? active.push_back(found) : found->reviews_left.reset();
    return !found->reviews_left;
  });
  std::ranges::sort(active, {}, &Communicator::serial);
  return active;
}

void Communicators::keep_active(Communicator& communicator) {
  if (communicator.serial == 0) return;
  if (!std::exchange(communicator.reviews_left, kReviewsOfAChange))
    active_.push_back(communicator.id);
}

void Communicators::forget_retired(std::size_t kept) {
  for (; retired_.size() > kept; retired_.pop_front()) {
    // Its persistent collectives may be freed after it.
    if (retired_.front()->has_parts && retired_.size() <= kKeptRetired) break;
    all_.erase(place_of(retired_.front()->id));
  }
}

Communicator* Communicators::find(std::uint64_t id) {
  const auto found = all_.find(place_of(id));
  return found != all_.end() && found->second.serial != 0 ? &found->second : nullptr;
}

Communicator& Communicators::whole_of(Communicator& communicator) {
  Communicator* const whole = communicator.whole ? find(*communicator.whole) : &communicator;
  if (whole == nullptr) throw Malformed("a persistent collective outlived its communicator");
  return *whole;
}

void Communicators::stir(Communicator& communicator) {
  if (communicator.serial == 0 || communicator.retired || std::exchange(communicator.stirred, true))
    return;
  stirred_.push_back(&communicator);
}

void Communicators::on_message(Topic topic, NodeId from, ByteReader& in) {
  const auto id = in.fixed<std::uint64_t>();
  if (topic == Topic::laggards && id == GroupWaits::kId) return group_waits_.on_message(in);
  if (topic == Topic::laggards) {
    Communicator& communicator = all_[place_of(id)];
    keep_active(communicator);
    return communicator.laggards.on_report(from, in);
  }
  if (topic == Topic::rows) {
    const std::string_view jump_reason = in.text();
    Rows rows = Rows::decode(in, placement_, kinds_);
    const bool skipped = skipped_to_ticks_ && !rows.rows.empty() &&
                         rows.rows.back().last.time < clock_.at(*skipped_to_ticks_);
    if (skipped && find(id) == nullptr) return;
    Communicator& communicator = all_[place_of(id)];
    communicator.reduction.explain_jump(jump_reason);
    communicator.reduction.add(from, std::move(rows));
    return stir(communicator);
  }
  Communicator* const communicator = find(id);
  if (communicator == nullptr) return;
  communicator->base = in.varint();
  communicator->barrier_name = Label(in.bytes(in.at_most(kMaxNameBytes)));
  tell_children(*communicator);
}

void Communicators::tell_children(const Communicator& communicator) {
  ByteWriter& out = compose(post_, Topic::bound);
  out.fixed(communicator.id);
  out.varint(communicator.base);
  out.text(communicator.barrier_name->name());
  for (const NodeId child : communicator.reduction.group()->children) post_.send(child, out.view());
}

void Communicators::pass_on(Communicator& communicator, Rows& rows, Walker& walker) {
  if (!rows.rows.empty()) {
    const auto since = std::exchange(communicator.passed_until, rows.rows.back().last.time);
    delays_.mark(rows.rows, since);
    delays_.add_waits(rows.rows, since, communicator.reduction.group()->members);
  }
  const std::optional<NodeId> parent = communicator.reduction.group()->parent;
  if (!parent) {
    Communicator& whole = whole_of(communicator);
    ColumnRecorder& recorder = barriers_.bind(whole);
    if (!whole.barrier_name) unnamed_.insert(whole.id);
    if (!communicator.strands) return recorder.add(rows, whole.id, whole.base, walker);
    communicator.strand->add(std::move(rows));
    communicator.strands->pass_on([&](const Rows& next, std::uint64_t id, std::uint64_t shift) {
      recorder.add(next, id, whole.base + shift, walker);
    });
    return retire_if_finished(whole);
  }
  do {
    ByteWriter& out = compose(post_, Topic::rows);
    out.fixed(communicator.id);
    out.text(std::exchange(rows.jump_reason, {}));
    rows.drop_before(rows.encode_some(out));
    post_.send(*parent, out.view());
  } while (!rows.rows.empty());
}

void Communicators::retire_if_finished(Communicator& communicator) {
  if (!communicator.finished() || std::exchange(communicator.retired, true)) return;
  retired_.push_back(&communicator);
  maybe_forgotten_.erase(place_in_group(communicator));
  communicator.laggards.withdraw(communicator.id, *communicator.reduction.group(), post_);
  tell_laggards(communicator, {});
  barriers_.on_finished(communicator);
}

void Communicators::advance(Walker& walker) {
  // In the order of making, so that a barrier is vacant before its next communicator needs it.
  std::ranges::sort(stirred_, {}, &Communicator::serial);
  for (Communicator* communicator : std::exchange(stirred_, {})) {
    communicator->stirred = false;
    keep_active(*communicator);
    if (std::optional<Rows> rows = communicator->reduction.advance(clock_, placement_, tie_ns_)) {
      give_up_before(*communicator);
      if (!rows->rows.empty()) lag_.on_passed(rows->rows.back().last.time);
      pass_on(*communicator, *rows, walker);
      if (barriers_.budget().overdrawn() >= kMostOverdrawn) barriers_.shed_walks(walker);
      const std::size_t room = rows->rows.capacity();
      if (room > spare_rows_.capacity() && room <= kMostSpareRows) spare_rows_.swap(rows->rows);
      spare_rows_.clear();
    }
    retire_if_finished(*communicator);
  }
  forget_retired(kKeptRetired);
  barriers_.open_named();
  std::erase_if(unnamed_, [&](std::uint64_t id) {
    Communicator* const communicator = find(id);
    if (communicator == nullptr || communicator->barrier == nullptr) return true;
    communicator->barrier_name = communicator->barrier->recorder.name();
    if (communicator->barrier_name) tell_children(*communicator);
    return communicator->barrier_name.has_value();
  });
}

void Communicators::on_missing(NodeId from, ByteReader& in) {
  // Like rows, it may come before the making.
  Communicator& communicator = all_[place_of(in.fixed<std::uint64_t>())];
  keep_active(communicator);
  communicator.missing.on_report(from, in);
}

void Communicators::report_missing(Communicator& communicator, const Unheard& unheard) {
  // Until all members here have been read so far, its place is not known, nor its predecessor done.
  if (communicator.unmade > 0) return;
  communicator.open_at_review = communicator.reduction.open();
  const std::optional<NodeSet> missing = communicator.missing.review(
      communicator.id, communicator.reduction, unheard, placement_, post_);
  if (!missing) return;
  Communicator& whole = whole_of(communicator);
  barriers_.bind(whole).waiting_for(*missing);
  whole.awaited = missing->empty() ? std::nullopt : std::optional(whole.reduction.open());
  whole.told_laggards = {};
}

void Communicators::count_collectives() {
  for (Rank& rank : ranks_.all()) {
    const auto& tallies = rank.reader().segment().tallies;
    for (std::size_t index = 0; Slot & slot : slots_[rank.id()]) {
      const std::uint64_t tally = tallies.at(index++).load(std::memory_order_relaxed);
      if (std::exchange(slot.tally, tally) != tally && slot.communicator != nullptr)
        keep_active(*slot.communicator);
    }
  }
  for (const Rank& rank : ranks_.all()) {
    for (const Slot& slot : slots_[rank.id()]) {
      Communicator* const communicator = slot.communicator;
      if (communicator == nullptr || !communicator->reviews_left || communicator->whole) continue;
      if (timeline::is_tally_of(slot.tally, communicator->id))
        communicator->laggards.count(rank.id(), slot.tally / timeline::kTallyUnit);
    }
  }
}

void Communicators::tell_laggards(Communicator& communicator, const NodeSet& behind) {
  if (std::exchange(communicator.told_laggards, behind) != behind)
    barriers_.bind(communicator).waiting_for(behind);
}

void Communicators::report_laggards(Communicator& communicator, const Unheard& unheard) {
  const std::uint64_t open = communicator.reduction.open();
  NodeSet behind = communicator.laggards.review(
      communicator.id, *communicator.reduction.group(), post_,
      communicator.unmade > 0 || communicator.open_at_review != open,
      communicator.barrier != nullptr ? kPatience : kPatienceUnbound, unheard.agents);
  if (communicator.made_name == "world") behind.add(group_waits_.missing());
  if (communicator.awaited != open) tell_laggards(communicator, behind);
}

void Communicators::review(const Unheard& unheard) {
  reviews_in_touch_ = unheard.agents.empty() ? reviews_in_touch_ + 1 : 0;
  if (reviews_in_touch_ >= kReviewsForRows) give_up_forgotten();
  if (!unheard.agents.empty()) {
    for (Communicator* communicator : live()) keep_active(*communicator);
  }
  count_collectives();
  group_waits_.review();
  // One that was made after a like one was freed is not waited for yet: its reports are only queued
  // behind the other's. And it must not take a barrier before that one's is vacant.
  std::map<std::pair<const Group*, std::uint64_t>, std::uint64_t> first_freed;
  for (Communicator* communicator : active()) {
    std::uint64_t& freed =
        first_freed.try_emplace({communicator->reduction.group(), communicator->site}, kNeverTicks)
            .first->second;
    if (freed <= communicator->created_ticks) communicator->open_at_review.reset();
    if (!communicator->whole) report_laggards(*communicator, unheard);
    if (freed <= communicator->created_ticks) continue;
    freed = std::min(freed, communicator->freed_ticks);
    report_missing(*communicator, unheard);
    const bool rests = communicator->freed_ticks == kNeverTicks &&
                       communicator->reduction.backlog() == 0 && communicator->made_name != "world";
    if (rests) --*communicator->reviews_left;
  }
}

bool Communicators::any_ahead() const {
  return std::ranges::any_of(all_, [&](const auto& entry) {
    const Communicator& communicator = entry.second;
    const bool given_up = gap_reason_ && (communicator.serial == 0 || communicator.retired);
    return !given_up && communicator.reduction.backlog() > 0;
  });
}

std::optional<Crossing> Communicators::crossing_at(const Communicator& communicator,
                                                   std::uint64_t generation) const {
  const auto found = all_.find(place_of(communicator.whole.value_or(communicator.id)));
  if (found == all_.end()) return std::nullopt;
  const Communicator& whole = found->second;
  const std::optional<std::uint64_t> number = communicator.number_of(generation);
  if (!whole.barrier_name || !number) return std::nullopt;
  return Crossing{*whole.barrier_name, Generation{whole.base + *number}};
}

std::optional<Crossing> Communicators::crossing(const Group& group, std::uint32_t key) const {
  // Keys count on from the first and wrap round, so it is nearly always the nearest below.
  auto entry = all_.upper_bound({key, ~std::uint64_t{0}});
  for (std::size_t left = std::min(all_.size(), kMostSearchedForCrossing); left > 0; --left) {
    entry = std::prev(entry == all_.begin() ? all_.end() : entry);
    const Communicator& communicator = entry->second;
    if (communicator.reduction.group() != &group) continue;
    const std::uint64_t entered = communicator.reduction.entered_here();
    const std::uint32_t back =
        (timeline::generation_key(communicator.id, entered) - key) & ~timeline::kNoGeneration;
    if (back == 0 || back > std::min(entered, kFurthestCrossing)) continue;
    return crossing_at(communicator, entered - back);
  }
  return std::nullopt;
}

}  // namespace lastin::agent
