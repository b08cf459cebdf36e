#include "timeline/segment_reader.h"

#include <utility>

namespace lastin::timeline {
namespace {

// Beyond this, the low bits of a generation no longer tell which it is.
constexpr std::uint64_t kMostSkipped = (std::uint64_t{1} << 32) - 1;

std::string short_text(ByteReader& in) { return std::string(in.bytes(in.u8())); }

// An arrival holds the low bits of its time, which is a little before the present.
std::uint64_t widened(const Arrival& arrival, std::uint64_t now_ticks) {
  const auto age = static_cast<std::int64_t>((now_ticks - arrival.ticks) << 16) >> 16;
  return now_ticks - static_cast<std::uint64_t>(std::max<std::int64_t>(age, 0));
}

}  // namespace

void SegmentReader::read_notes() {
  const std::uint32_t written = segment_->note_bytes.load(std::memory_order_acquire);
  if (written > Segment::kNoteBytes || written < notes_read_) throw Malformed("notes are damaged");
  ByteReader in({segment_->notes.data() + notes_read_, written - notes_read_});
  while (!in.done()) {
    const auto kind = static_cast<NoteKind>(in.u8());
    const Span span{notes_read_ + 3, in.fixed<std::uint16_t>()};
    in.bytes(span.size);
    notes_read_ = span.begin + span.size;
    if (kind == NoteKind::module) modules_.push_back(span);
    if (kind == NoteKind::site) sites_.push_back(span);
    if (kind == NoteKind::group) groups_.emplace_back();
    if (kind >= NoteKind::group && !groups_.empty()) groups_.back().push_back(span);
  }
}

std::string SegmentReader::note(const std::vector<Span>& notes, std::size_t index) {
  if (index - 1 >= notes.size()) throw Malformed("a note is missing");
  return {segment_->notes.data() + notes[index - 1].begin, notes[index - 1].size};
}

Site SegmentReader::site(SiteIndex index) {
  read_notes();
  const std::string bytes = note(sites_, index);
  ByteReader in(bytes);
  return {short_text(in), short_text(in), read_frames(in), read_frames(in)};
}

std::vector<Frame> SegmentReader::frames(std::string_view bytes) {
  ByteReader in(bytes);
  return read_frames(in);
}

std::vector<Frame> SegmentReader::read_frames(ByteReader& in) {
  std::vector<Frame> frames;
  while (!in.done()) {
    const auto module = in.fixed<std::uint16_t>();
    if (module == kCallersFollow) break;
    if (module != 0) {
      frames.emplace_back(ReturnAddress{note(modules_, module), in.fixed<std::uint64_t>()});
    } else {
      frames.emplace_back(SourcePlace{short_text(in), short_text(in), in.fixed<std::int32_t>()});
    }
  }
  return frames;
}

NodeSet SegmentReader::group(GroupIndex index, std::uint32_t ranks) {
  read_notes();
  if (index - std::size_t{1} >= groups_.size()) throw Malformed("a group is missing");
  const std::vector<Span>& parts = groups_[index - 1];
  NodeSet group;
  for (std::size_t part = 1; part <= parts.size(); ++part) {
    const std::string bytes = note(parts, part);
    for (ByteReader in(bytes); !in.done();) {
      const auto range = in.fixed<NodeSet::Range>();
      if (range.first > range.last || range.last >= ranks) throw Malformed("a group is damaged");
      group.add(range);
    }
  }
  if (group.empty()) throw Malformed("a group is empty");
  return group;
}

bool SegmentReader::read_arrivals(std::uint64_t now_ticks, Listener& listener) {
  const auto& ring = segment_->arrivals;
  auto& spill = segment_->spill;
  const std::uint64_t first = arrivals_read_;
  while (arrivals_read_ < arrivals_head_ && arrivals_read_ - first < kBatch) {
    std::size_t used = read_some(ring, arrivals_head_, now_ticks, listener);
    if (used == 0 && !ring.lapped(arrivals_read_)) break;  // A change is not all written yet.
    if (used == 0 && arrivals_read_ >= released_ && spill.holds(arrivals_read_)) {
      used = read_some(spill.items(), std::min(arrivals_head_, spill.items().head()), now_ticks,
                       listener);
    }
    arrivals_read_ += used;
    if (used == 0) skip_overwritten(now_ticks, listener);
  }
  release();
  return arrivals_read_ < arrivals_head_ && arrivals_read_ - first >= kBatch;
}

bool SegmentReader::skip_lost_changes() {
  if (!std::exchange(lost_changes_, false)) return false;
  std::uint64_t position = 0;
  do {
    changes_read_ = segment_->changes.head() - 1;
    position = segment_->changes.at(changes_read_).position;
  } while (segment_->changes.lapped(changes_read_));
  skipped_ += position - std::min(position, arrivals_read_);
  arrivals_read_ = position;
  return true;
}

void SegmentReader::seek(const Position& position) {
  arrivals_read_ = position.arrivals;
  changes_read_ = position.changes;
  skipped_ = position.skipped;
  kept_from_ = released_ = segment_->arrivals_read.load();
}

void SegmentReader::keep_from(const Position& position) {
  kept_from_ = position.arrivals;
  release();
}

bool SegmentReader::keep_again_from(const Position& position) {
  // What has been spilt may have been released, and is not spilt again.
  const auto lasts = [&] {
    return written_since(position) < kMostKeptAgain &&
           segment_->spill.items().head() <= position.arrivals;
  };
  if (!lasts()) return false;
  segment_->arrivals_read = kept_from_ = released_ = std::min(released_, position.arrivals);
  return lasts();
}

void SegmentReader::release() {
  const std::uint64_t end = std::max(released_, std::min(arrivals_read_, kept_from_));
  // First, since a process that had given up spilling may begin again in that very memory.
  segment_->spill.release(std::exchange(released_, end), end);
  segment_->arrivals_read.store(end, std::memory_order_release);
}

// These two return how many items before `end` they took, or none if those are overwritten.
std::size_t SegmentReader::read_some(const auto& ring, std::uint64_t end, std::uint64_t now_ticks,
                                     Listener& listener) {
  const Arrival next = ring.at(arrivals_read_);
  if (end <= arrivals_read_ || ring.lapped(arrivals_read_)) return 0;
  if (next.op != 0) return read_run(ring, end, next, now_ticks, listener);
  decltype(ChangeCopy::items) items{next};
  const std::size_t count = std::min(end - arrivals_read_, items.size());
  for (std::size_t i = 1; i < count; ++i) items[i] = ring.at(arrivals_read_ + i);
  return ring.lapped(arrivals_read_) ? 0 : read_change({items.data(), count}, now_ticks, listener);
}

[[gnu::noinline]] std::size_t SegmentReader::read_run(const auto& ring, std::uint64_t end,
                                                      Arrival first, std::uint64_t now_ticks,
                                                      Listener& listener) {
  // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init)
  std::array<std::uint64_t, kBatch> ticks;
  std::array<Arrivals::Work, kBatch> work;
  // NOLINTEND(cppcoreguidelines-pro-type-member-init)
  // Generation and communicator are compared as one number.
  const auto place_of = [](const Arrival& arrival) {
    return std::bit_cast<std::array<std::uint64_t, 2>>(arrival)[1] << 16;
  };
  static_assert(std::endian::native == std::endian::little && offsetof(Arrival, op) == 14);
  std::uint64_t place = place_of(first);
  const std::uint64_t until_wrap = (std::uint64_t{1} << 32) - first.generation;
  const std::size_t count = ring.read(
      arrivals_read_, std::min({end - arrivals_read_, kBatch, until_wrap}),
      [&](std::size_t i, Arrival arrival) {
        ticks[i] = widened(arrival, now_ticks);
        work[i] = {static_cast<std::uint16_t>(arrival.work), arrival.op};
        return arrival.op != 0 && place_of(arrival) == std::exchange(place, place + (1U << 16));
      });
  if (count == 0 || ring.lapped(arrivals_read_)) return 0;
  listener.on_arrivals(
      {first.communicator, first.generation, {ticks.data(), count}, {work.data(), count}});
  return count;
}

void SegmentReader::skip_overwritten(std::uint64_t now_ticks, Listener& listener) {
  const auto& ring = segment_->arrivals;
  const std::uint64_t behind = ring.head() - arrivals_read_;
  const auto give_up = [] {
    throw std::runtime_error("its timeline was overwritten before it could be read");
  };
  if (behind > kMostSkipped) give_up();
  const std::uint64_t lost = behind - decltype(Segment::arrivals)::kSize / 2;
  arrivals_read_ += lost;
  skipped_ += lost;
  while (changes_read_ < segment_->changes.head()) {
    const ChangeCopy copy = segment_->changes.at(changes_read_);
    lost_changes_ = segment_->changes.lapped(changes_read_);
    if (lost_changes_) give_up();
    if (copy.position >= arrivals_read_) break;
    const std::uint64_t end = copy.position + read_change(copy.items, now_ticks, listener);
    arrivals_read_ = std::max(arrivals_read_, end);
  }
}

// How many items it took, or none if they are too few.
std::size_t SegmentReader::read_change(std::span<const Arrival> items, std::uint64_t now_ticks,
                                       Listener& listener) {
  const Arrival& header = items.front();
  const auto deliver = [&]<class Details>(Details details, auto tell) -> std::size_t {
    constexpr std::size_t kItems = 1 + sizeof details / sizeof header;
    if (items.size() < kItems) return 0;
    std::memcpy(&details, &items[1], sizeof details);
    ++changes_read_;
    tell(details);
    return kItems;
  };
  const std::uint64_t ticks = widened(header, now_ticks);
  switch (static_cast<Change::Kind>(std::min(header.generation, 255U))) {
    case Change::Kind::created:
      return deliver(Change::Creation{}, [&](const Change::Creation& creation) {
        listener.on_created(header.communicator, ticks, creation);
      });
    case Change::Kind::named:
      return deliver(Change::Name{}, [&](const Change::Name& name) {
        listener.on_named(header.communicator, ticks,
                          {name.begin(), std::ranges::find(name, '\0')});
      });
    case Change::Kind::freed:
      return deliver(std::array<std::uint64_t, 2>{}, [&](const auto& counts) {
        listener.on_freed(header.communicator, ticks, counts[0]);
      });
    case Change::Kind::refused:
      return deliver(std::array<std::uint64_t, 2>{}, [&](const auto& counts) {
        listener.on_refused(header.communicator, counts[0]);
      });
  }
  throw Malformed("an arrival is damaged");
}

}  // namespace lastin::timeline
