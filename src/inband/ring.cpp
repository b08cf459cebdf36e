#include "inband/ring.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/prefetch.h"

namespace lastin {

[[gnu::hot]] void LoggedOp::move_to(RingEntry& entry) {
  entry.kind = kind;
  entry.duration_ns = duration_ns;
  entry.typical_ns = typical_ns;
  entry.wait_ns = wait_ns;
  entry.unusual = unusual;
  entry.far_walks = 0;
  entry.arrived = arrived;
  entry.release = std::move(release);
  entry.summary.keep(summary);
  arrived = 0;
  summary = {};
}

[[gnu::hot]] void Ring::catch_up() {
  const std::span ops = std::span(log_).first(std::exchange(logged_, 0));
  std::uint64_t id = count_ - ops.size();
  prefetch(ops.data(), ops.size_bytes());
  prefetch(entries_.data() + (id & (capacity_ - 1)), ops.size() * sizeof(RingEntry));
  for (LoggedOp& op : ops) {
    RingEntry& entry = entries_[index_of(OpId{++id})];
    if (entry.arrived > 0) keep_arrival(entry);
    entry.id = OpId{id};
    op.move_to(entry);
  }
}

// Reserved memory costs nothing until it is used, and nothing is ever copied on an op's path.
void Ring::make_room() {
  if (entries_.size() == capacity_) return arrivals_.reserve(arrival_room_);
  entries_.reserve(capacity_);
  entries_.emplace_back();
}

void Ring::occupy_memory() {
  entries_.resize(capacity_);
  const std::size_t kept = arrivals_.size();
  arrivals_.resize(arrival_room_);
  arrivals_.resize(kept);
}

void Ring::keep_arrival(RingEntry& entry) {
  const std::size_t room = std::min(arrival_room_, arrivals_.capacity());
  if (arrivals_.size() < room) {
    const auto oldest = static_cast<std::ptrdiff_t>(std::exchange(oldest_arrival_, 0));
    std::rotate(arrivals_.begin(), arrivals_.begin() + oldest, arrivals_.end());
    arrivals_.push_back(std::move(entry));
    return;
  }
  arrivals_[oldest_arrival_] = std::move(entry);
  if (++oldest_arrival_ == room) oldest_arrival_ = 0;
  prefetch(&arrivals_[oldest_arrival_]);
}

[[gnu::hot]] void Ring::count_arrival(OpId id, int change) {
  if (const std::uint64_t age = count_ - raw(id); age < logged_) {
    log_[logged_ - 1 - age].arrived += change;
  } else if (RingEntry* entry = find(id)) {
    entry->arrived += change;
  }
}

RingEntry* Ring::find(OpId id) {
  if (id == OpId{} || raw(id) > count_) return nullptr;
  if (logged_ > 0) catch_up();
  if (count_ - raw(id) < capacity_) return &entries_[index_of(id)];
  const std::span all(arrivals_);
  for (const auto part : {all.first(oldest_arrival_), all.subspan(oldest_arrival_)}) {
    const auto found = std::ranges::lower_bound(part, id, {}, &RingEntry::id);
    if (found != part.end() && found->id == id) return &*found;
  }
  return nullptr;
}

}  // namespace lastin
