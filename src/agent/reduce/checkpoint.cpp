// A timeline tells of each communicator once, when it is made, and its ring soon overwrites that.
// So now and then the agent writes down where it is in each rank's ring, and which communicators
// live there. A successor goes back to the last such checkpoint but one, and reads the arrivals
// again. That covers what was on its way to the store, unless generations come by the thousand a
// second.
#include "agent/reduce/communicators.h"
#include "store/log/codec.h"

namespace lastin::agent {

auto fields(codec::Is<Communicator> auto& v) {
  return std::tie(v.made_name, v.unmade, v.unfreed, v.generations, v.own_name, v.entered, v.site,
                  v.created_ticks, v.first_entered_ticks, v.freed_ticks, v.barriers_left, v.whole,
                  v.has_parts);
}

namespace {

using Position = timeline::SegmentReader::Position;

constexpr std::uint64_t kRingItems = decltype(timeline::Segment::arrivals)::kSize;
constexpr std::uint64_t kItemsBetweenCheckpoints = kRingItems / 16;
// An arrival holds only the low bits of its time, and is placed less well as it ages.
constexpr std::uint64_t kReadsBetweenCheckpoints = 1'024;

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

void Communicators::checkpoint_if_due() {
  std::vector<Position> positions;
  for (Rank& rank : ranks_.all()) positions.push_back(rank.reader().position());
  const auto is_near = [](const Position& now, const Position& then) {
    return now.arrivals < then.arrivals + kItemsBetweenCheckpoints;
  };
  if ((reads_ + 1) % kReadsBetweenCheckpoints != 0 &&
      std::ranges::equal(positions, checkpointed_, is_near)) {
    return;
  }

  ByteWriter out;
  for (const Position& position : positions) out.fixed(position);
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
  marks_.save(out);
  ByteWriter framed;
  framed.text(out.view());
  barriers_.commit();
  checkpoints_.write(framed.view(), [&] { return checkpoint_ + framed.str(); });
  barriers_.after_checkpoint();
  checkpoint_ = framed.view();
  checkpointed_ = std::move(positions);
  for (Rank& rank : ranks_.all()) rank.reader().keep_from(rank.reader().position());
}

void Communicators::restore() {
  const std::string bytes = checkpoints_.contents();
  // An empty one stands for the timelines' start.
  std::string_view earlier;
  std::string_view latest;
  for (ByteReader in(bytes); !in.done();) earlier = std::exchange(latest, in.text());
  if (latest.empty()) return;
  ByteWriter framed;
  framed.text(latest);
  checkpoint_ = framed.view();
  for (ByteReader in(latest); Position & position : checkpointed_) position = in.fixed<Position>();

  // Ranks keep what follows the latest. Anything older lasts only until their rings come round.
  ByteReader in(earlier);
  const bool lasts = std::ranges::all_of(ranks_.all(), [&](Rank& rank) {
    return rank.reader().written_since(in.done() ? Position{} : in.fixed<Position>()) <
           kRingItems / 2;
  });
  in = ByteReader(lasts ? earlier : latest);
  if (in.done()) return;
  for (Rank& rank : ranks_.all()) rank.reader().seek(in.fixed<Position>());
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
  marks_.restore(in);
}

}  // namespace lastin::agent
