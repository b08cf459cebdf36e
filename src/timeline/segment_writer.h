// Writes what a process's threads have in common: notes, ops, and changes to communicators.
// One thread at a time may use it.
#pragma once

#include <cstring>
#include <span>
#include <string_view>

#include "timeline/format.h"

namespace lastin::timeline {

// The bytes of a note. What does not fit is left out whole.
class Note {
 public:
  static constexpr std::size_t kMaxBytes = 4'096;

  template <class Value>
  void fixed(Value value) {
    bytes({reinterpret_cast<const char*>(&value), sizeof value});
  }
  // Of a long one, the end is kept.
  void text(std::string_view text) {
    text.remove_prefix(text.size() - std::min<std::size_t>(text.size(), 255));
    fixed(static_cast<std::uint8_t>(text.size()));
    bytes(text);
  }
  void bytes(std::string_view bytes) {
    if (bytes.empty() || bytes.size() > kMaxBytes - size_) return;
    std::memcpy(&bytes_[size_], bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  void clear() { size_ = 0; }
  void cut_to(std::size_t size) { size_ = std::min(size_, size); }
  [[nodiscard]] std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kMaxBytes> bytes_{};
  std::size_t size_ = 0;
};

inline std::uint64_t hash_bytes(std::string_view bytes) {
  std::uint64_t hash = bytes.size();
  std::uint64_t word = 0;
  for (; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    hash = mixed(hash, word);
  }
  for (const char byte : bytes) word = word << 8 | static_cast<unsigned char>(byte);
  return mixed(hash, word);
}

// Beyond this the agent is not late, but stopped or dead.
inline constexpr std::uint64_t kMostKeptUnread = 8 * decltype(Segment::arrivals)::kSize;

[[gnu::noinline]] inline void spill_unread(Segment& segment) {
  const std::uint64_t read = segment.arrivals_read;
  if (segment.arrivals.head() - read <= kMostKeptUnread)
    segment.spill.take_from(segment.arrivals, read);
}

inline void add_arrival(Segment& segment, const Arrival& arrival) {
  if (segment.arrivals.push(arrival) % (decltype(Segment::arrivals)::kSize / 8) == 0) [[unlikely]] {
    spill_unread(segment);
  }
}

class SegmentWriter {
 public:
  explicit SegmentWriter(Segment& segment) : segment_(&segment) { add_op({}); }

  // These return the new index, or 0 if there is no room.
  std::uint16_t add_module(std::string_view path) {
    note_.clear();
    note_.bytes(path);
    return add(NoteKind::module, note_, modules_);
  }
  SiteIndex add_site(const Note& note) { return add(NoteKind::site, note, sites_); }
  // `ranks` ascend.
  GroupIndex add_group(std::span<const std::uint32_t> ranks) {
    Note& note = note_;
    note.clear();
    std::uint16_t uncounted = 0;
    GroupIndex group = 0;
    for (std::size_t first = 0, end = 1; first < ranks.size(); first = end++) {
      while (end < ranks.size() && ranks[end] == ranks[end - 1] + 1) ++end;
      note.fixed(std::array{ranks[first], ranks[end - 1]});
      if (end < ranks.size() && note.view().size() < Note::kMaxBytes) continue;
      if (group != 0 && add(NoteKind::more, note, uncounted) == 0) return 0;
      if (group == 0 && (group = add(NoteKind::group, note, groups_)) == 0) return 0;
      note.clear();
    }
    return group;
  }

  // kOtherOps if there is no room.
  OpIndex add_op(OpTotals::Ends ends) {
    if (ops_ + 1U == kMaxIndexes) return kOtherOps;
    segment_->ops[++ops_].ends.store(ends, std::memory_order_relaxed);
    segment_->ops_used.store(ops_, std::memory_order_release);
    return ops_;
  }

  void created(std::uint16_t slot, std::uint64_t ticks, const Change::Creation& creation) {
    segment_->tallies[slot].store(creation.id % kTallyUnit, std::memory_order_relaxed);
    segment_->latest_ids[slot].store(creation.id, std::memory_order_relaxed);
    change(Change::Kind::created, slot, ticks, creation);
  }
  // After a change. True now and then while so much is unread that changes will be lost unless the
  // agent reads soon. A keeper that runs replaces a stopped agent before that.
  bool must_rouse_reader() {
    const std::uint64_t head = segment_->arrivals.head();
    if (head < rouse_at_ || head - segment_->arrivals_read < kMostKeptUnread * 3 / 2) return false;
    rouse_at_ = head + decltype(Segment::arrivals)::kSize;
    return true;
  }
  void tally(std::uint16_t slot, std::uint64_t communicator, std::int64_t calls = 1) {
    std::atomic<std::uint64_t>& sum = segment_->tallies[slot];
    const std::uint64_t before = sum.load(std::memory_order_relaxed);
    if (is_tally_of(before, communicator))
      sum.store(before + static_cast<std::uint64_t>(calls) * kTallyUnit, std::memory_order_relaxed);
  }
  void named(std::uint16_t slot, std::uint64_t ticks, std::string_view text) {
    Change::Name name{};
    std::copy_n(text.begin(), std::min(text.size(), name.size()), name.begin());
    change(Change::Kind::named, slot, ticks, name);
  }
  void freed(std::uint16_t slot, std::uint64_t ticks, std::uint64_t generations) {
    change(Change::Kind::freed, slot, ticks, std::array<std::uint64_t, 2>{generations});
  }
  // The library has turned down the latest entry, so the next is into the same generation.
  void refused(std::uint16_t slot, std::uint64_t ticks, std::uint64_t generation) {
    change(Change::Kind::refused, slot, ticks, std::array<std::uint64_t, 2>{generation});
  }

 private:
  std::uint16_t add(NoteKind kind, const Note& note, std::uint16_t& count) {
    const std::string_view bytes = note.view();
    const auto size = static_cast<std::uint16_t>(bytes.size());
    if (count + 1U == kMaxIndexes || size + 3U > Segment::kNoteBytes - note_bytes_) return 0;
    char* const place = &segment_->notes[note_bytes_];
    place[0] = static_cast<char>(kind);
    std::memcpy(place + 1, &size, sizeof size);
    std::memcpy(place + 3, bytes.data(), size);
    note_bytes_ += size + 3U;
    segment_->note_bytes.store(note_bytes_, std::memory_order_release);
    return ++count;
  }

  template <class Details>
  void change(Change::Kind kind, std::uint16_t slot, std::uint64_t ticks, const Details& details) {
    segment_->spill.take_from(segment_->arrivals, segment_->arrivals_read);
    ChangeCopy copy{segment_->arrivals.head(),
                    {{{ticks, 0, static_cast<std::uint32_t>(kind), slot, 0}}}};
    std::memcpy(&copy.items[1], &details, sizeof details);
    segment_->changes.push(copy);
    for (std::size_t i = 0; i <= sizeof details / sizeof(Arrival); ++i) {
      segment_->arrivals.push(copy.items[i]);
    }
  }

  Segment* segment_;
  std::uint64_t rouse_at_ = 0;
  std::uint32_t note_bytes_ = 0;
  std::uint16_t modules_ = 0;
  std::uint16_t sites_ = 0;
  std::uint16_t groups_ = 0;
  OpIndex ops_ = 0;
  Note note_;  // Not on the stack, which may be a small one of the program's.
};

}  // namespace lastin::timeline
