// A timeline tells of each communicator once, when it is made, and its ring soon overwrites that.
// So now and then the agent writes down where it is in each rank's ring, and which communicators
// live there. A successor goes back to a checkpoint that is a few seconds old, or as far as the
// rings allow, and reads the arrivals again. That covers what was on its way to the store.
#include "agent/reduce/communicators.h"
#include "store/log/codec.h"

namespace lastin::agent {

auto fields(codec::Is<Communicator> auto& v) {
  return std::tie(v.made_name, v.unmade, v.unfreed, v.generations, v.own_name, v.named_ticks,
                  v.entered, v.site, v.created_ticks, v.first_entered_ticks, v.freed_ticks,
                  v.barriers_left, v.whole, v.has_parts);
}

namespace {

using Position = timeline::SegmentReader::Position;

// A successor begins at one of the last so many.
constexpr std::size_t kMostCheckpoints = 13;
constexpr std::uint64_t kItemsBetweenCheckpoints =
    timeline::SegmentReader::kMostKeptAgain / (kMostCheckpoints - 1);
// An arrival holds only the low bits of its time, and is placed less well as it ages.
constexpr Nanos kLongestBetweenCheckpointsNs = 40 * kSecond;
// In which a row that has been read is sealed by its root, if all is well.
constexpr Nanos kWayToTheStoreNs = 5 * kSecond;

}  // namespace

void Communicators::save(Communicator& communicator, ByteWriter& out) {
  out.fixed(communicator.id);
  communicator.reduction.group()->members.encode(out);
  codec::put(out, communicator);
  for (const Column& column : communicator.reduction.columns()) column.save(out);
  codec::put(out, communicator.strand != nullptr);
  if (!communicator.strand) return;
  out.varint(communicator.strand->entered());
  out.varint(communicator.strands->entered());
}

void Communicators::restore_one(ByteReader& in) {
  const auto id = in.fixed<std::uint64_t>();
  Communicator& communicator = make(id, placement_.group(NodeSet::decode(in)));
  codec::get(in, communicator);
  for (Column& column : communicator.reduction.columns()) column.restore(in);
  if (in.at_most(1) == 1) {
    communicator.strand = std::make_shared<Strand>(id, 0);
    communicator.strand->skip_to(in.varint());
    communicator.strands = std::make_shared<Strands>(in.varint());
    communicator.strands = whole_of(communicator).strands;
  }
  if (!communicator.own_name.empty()) barriers_.on_named(communicator);
  if (communicator.unfreed == 0) on_all_freed(communicator);
  stir(communicator);
}

void Communicators::Checkpoint::encode(ByteWriter& out) const {
  out.fixed(taken);
  for (const Position& position : positions) out.fixed(position);
  out.text(state);
}

void Communicators::keep(Checkpoint checkpoint) {
  const LocalTime now = checkpoints_.emplace_back(std::move(checkpoint)).taken;
  const auto may_be_kept = [](const Position& first, const Position& latest) {
    return latest.arrivals < first.arrivals + timeline::SegmentReader::kMostKeptAgain;
  };
  while (checkpoints_.size() > kMostCheckpoints ||
         !std::ranges::equal(checkpoints_.front().positions, checkpoints_.back().positions,
                             may_be_kept) ||
         (checkpoints_.size() > 2 && now - checkpoints_[1].taken >= kWayToTheStoreNs)) {
    checkpoints_.pop_front();
  }
}

// At once, since the rings may come round while agents meet.
void Communicators::inherit_checkpoints() {
  for (Rank& rank : ranks_.all()) rank.reader().seek({});
  const std::vector<Position> start(ranks_.all().size());
  const std::string bytes = redo_.contents();
  if (bytes.empty()) keep({post_.now(), start});
  for (ByteReader in(bytes); !in.done();) {
    Checkpoint checkpoint{in.fixed<LocalTime>(), start};
    for (Position& position : checkpoint.positions) position = in.fixed<Position>();
    checkpoint.state = in.text();
    keep(std::move(checkpoint));
  }
  // Ranks have kept what follows the latest.
  const auto is_kept = [](Rank& rank, const Position& position) {
    return rank.reader().keep_again_from(position);
  };
  while (checkpoints_.size() > 1 &&
         !std::ranges::equal(ranks_.all(), checkpoints_.front().positions, is_kept)) {
    checkpoints_.pop_front();
  }
}

void Communicators::checkpoint_if_due() {
  const LocalTime began = post_.now();
  if (!checkpoint_pace_.is_due(began)) return;
  std::vector<Position> positions;
  for (Rank& rank : ranks_.all()) positions.push_back(rank.reader().position());
  const auto is_near = [](const Position& now, const Position& then) {
    return now.arrivals < then.arrivals + kItemsBetweenCheckpoints;
  };
  if (began - checkpoints_.back().taken < kLongestBetweenCheckpointsNs &&
      std::ranges::equal(positions, checkpoints_.back().positions, is_near)) {
    return;
  }

  ByteWriter out;
  std::vector<Communicator*> saved = live();
  std::erase_if(saved,
                [&](Communicator* part) { return part->unfreed == 0 && whole_of(*part).retired; });
  out.varint(saved.size());
  for (Communicator* communicator : saved) save(*communicator, out);
  for (const Rank& rank : ranks_.all()) {
    const std::vector<Slot>& slots = slots_[rank.id()];
    out.varint(slots.size());
    for (const Slot& slot : slots) {
      out.varint(slot.communicator == nullptr ? 0 : slot.stood_in ? 2 : 1);
      if (slot.communicator != nullptr) out.fixed(slot.communicator->id);
    }
  }
  for (Rank& rank : ranks_.all()) rank.meetings().save(out);
  marks_.save(out);
  keep({post_.now(), std::move(positions), out.str()});
  ByteWriter latest;
  checkpoints_.back().encode(latest);
  barriers_.commit();
  redo_.write(latest.view(), [&] {
    ByteWriter all;
    for (const Checkpoint& checkpoint : checkpoints_) checkpoint.encode(all);
    return all.str();
  });
  barriers_.after_checkpoint(checkpoints_.size());
  for (Rank& rank : ranks_.all()) rank.reader().keep_from(rank.reader().position());
  checkpoint_pace_.on_swept(began, post_.now(), saved.size());
}

void Communicators::restore() {
  const Checkpoint& from = checkpoints_.front();
  if (from.state.empty()) return;
  auto position = from.positions.begin();
  for (Rank& rank : ranks_.all()) rank.reader().seek(*position++);
  ByteReader in(from.state);
  for (std::size_t left = in.count(); left > 0; --left) restore_one(in);
  for (const Rank& rank : ranks_.all()) {
    std::vector<Slot>& slots = slots_[rank.id()];
    slots.resize(in.count());
    for (Slot& slot : slots) {
      const std::uint64_t use = in.varint();
      if (use == 0) continue;
      Communicator& communicator = *find(in.fixed<std::uint64_t>());
      slot = {&communicator, &communicator.reduction.column(rank.id()), use == 2};
    }
  }
  for (Rank& rank : ranks_.all()) rank.meetings().restore(in, placement_);
  marks_.restore(in);
}

}  // namespace lastin::agent
