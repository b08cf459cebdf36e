// A RecordSink that keeps everything in memory, and notes any break of the sink's contract.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "record/sink.h"

namespace lastin::oracle {

class Ledger final : public RecordSink {
 public:
  struct Log {
    BarrierInfo info;
    std::vector<Record> records;
    std::map<Generation, std::string> dropped;
    std::optional<std::string> closed;  // With the failure.
    NodeSet missing;
    [[nodiscard]] std::uint64_t count() const { return records.size() + dropped.size(); }
    bool operator==(const Log&) const = default;
  };

  [[nodiscard]] const Log& log(std::string_view barrier) const {
    return logs.at(BarrierId{~hash_name(barrier)});
  }

  // The next `times` attempts to hand over that generation throw.
  void fail_at(Generation generation, int times) { failures_[generation] = times; }

  void open(BarrierId barrier, const BarrierInfo& info) override {
    if (!logs.try_emplace(barrier, Log{info}).second) complaints.emplace_back("opened twice");
  }
  using RecordSink::append;
  void append(BarrierId barrier, Record record) override {
    extend(barrier, record.generation).records.push_back(std::move(record));
  }
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override {
    extend(barrier, generation).dropped[generation] = reason;
  }
  void close(BarrierId barrier, const std::string& failure) override {
    logs.at(barrier).closed = failure;
  }
  void waiting_for(BarrierId barrier, Generation /*open*/, const NodeSet& missing) override {
    logs.at(barrier).missing = missing;
  }
  void silent(const Silence& observed) override { silence = observed; }

  std::map<BarrierId, Log> logs;
  Silence silence;
  std::vector<std::string> complaints;

 private:
  Log& extend(BarrierId barrier, Generation generation) {
    if (const auto left = failures_.find(generation); left != failures_.end() && left->second > 0) {
      --left->second;
      throw std::bad_alloc();
    }
    Log& found = logs.at(barrier);
    if (found.closed || generation != found.info.first + found.count()) {
      complaints.push_back("generation " + std::to_string(raw(generation)) + " is out of turn");
    }
    return found;
  }

  std::map<Generation, int> failures_;
};

}  // namespace lastin::oracle
