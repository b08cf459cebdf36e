#include "inband/ring.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/prefetch.h"

namespace lastin {

// Reserved memory costs nothing until it is used, and nothing is ever copied on an op's path.
void Ring::grow() {
  entries_.reserve(capacity_);
  entries_.emplace_back();
}

void Ring::occupy_memory() {
  entries_.resize(capacity_);
  const std::size_t kept = arrivals_.size();
  arrivals_.resize(arrival_capacity());
  arrivals_.resize(kept);
}

void Ring::keep_arrival(RingEntry& entry) {
  const std::size_t room = arrival_capacity();
  if (arrivals_.size() < room) {
    const auto oldest = static_cast<std::ptrdiff_t>(std::exchange(oldest_arrival_, 0));
    std::rotate(arrivals_.begin(), arrivals_.begin() + oldest, arrivals_.end());
    arrivals_.reserve(room);
    arrivals_.push_back(std::move(entry));
    return;
  }
  arrivals_[oldest_arrival_] = std::move(entry);
  if (++oldest_arrival_ == room) oldest_arrival_ = 0;
  prefetch(&arrivals_[oldest_arrival_]);
}

RingEntry* Ring::find(OpId id) {
  if (id == OpId{} || raw(id) > count_) return nullptr;
  if (count_ - raw(id) < capacity_) return &entries_[index_of(id)];
  const std::span all(arrivals_);
  for (const auto part : {all.first(oldest_arrival_), all.subspan(oldest_arrival_)}) {
    const auto found = std::ranges::lower_bound(part, id, {}, &RingEntry::id);
    if (found != part.end() && found->id == id) return &*found;
  }
  return nullptr;
}

}  // namespace lastin
