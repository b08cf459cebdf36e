// The interim totals that one collector has yet to be given: the latest for each slot.
#pragma once

#include <map>
#include <memory>

#include "store/log/interim_entries.h"

namespace lastin {

class InterimQueue {
 public:
  // A log's three queues share the bytes.
  void put(std::uint64_t slot, std::shared_ptr<const std::string> bytes) {
    waiting_[slot] = std::move(bytes);
  }
  [[nodiscard]] bool empty() const { return waiting_.empty(); }

  // For a request, which must end in one of the next two.
  std::vector<Entry> take(std::size_t budget_bytes) {
    std::vector<Entry> entries;
    for (std::size_t bytes = 0; !waiting_.empty() && bytes < budget_bytes;) {
      const auto& [slot, piece] = *sent_.insert(waiting_.extract(waiting_.begin())).position;
      entries.push_back(entry_of({slot, *piece}));
      bytes += piece->size() + sizeof(slot);
    }
    return entries;
  }
  void on_stored() { sent_.clear(); }
  void on_failure() {
    waiting_.merge(sent_);
    sent_.clear();
  }

 private:
  using Slots = std::map<std::uint64_t, std::shared_ptr<const std::string>>;

  Slots waiting_;
  Slots sent_;
};

}  // namespace lastin
