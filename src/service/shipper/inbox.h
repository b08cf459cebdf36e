// What the application has handed over and the shipper's thread has not yet taken. It is bounded:
// if that thread falls behind, a barrier's newest generations become one dropped range.
#pragma once

#include <map>
#include <variant>

#include "store/writer.h"

namespace lastin {

class Inbox {
 public:
  explicit Inbox(std::size_t most_records) : most_records_(most_records) {}

  void open(BarrierId barrier, const BarrierInfo& info) { calls_.emplace_back(barrier, info); }
  void append(BarrierId barrier, Record&& record);
  void drop(BarrierId barrier, Generation generation, const std::string& reason);
  void close(BarrierId barrier, const std::string& failure) {
    calls_.emplace_back(barrier, failure);
  }
  void waiting_for(const Waiting& waiting) { waiting_[waiting.barrier] = waiting; }
  void silent(const NodeSet& nodes) { silent_ = nodes; }

  [[nodiscard]] std::size_t size() const { return calls_.size(); }
  // Keeps its memory, so that the application seldom allocates.
  void empty_into(Writer& writer);

 private:
  struct Dropped {
    Generation first{};
    std::uint64_t count = 0;
    std::string reason;
  };
  // The text is that of close().
  using Call = std::pair<BarrierId, std::variant<Record, Dropped, BarrierInfo, std::string>>;

  bool overflows(BarrierId barrier, Generation generation);

  std::size_t most_records_;
  std::vector<Call> calls_;
  std::map<BarrierId, std::size_t> overflow_;  // Where in calls_ a barrier's dropped range is.
  std::map<BarrierId, Waiting> waiting_;
  std::optional<NodeSet> silent_;
};

}  // namespace lastin
