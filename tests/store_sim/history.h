// What the writers were given and what the readers got, checked against the promises as it comes.
// It can also be written out as JSON lines for another checker (tests/README.md).
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "network.h"

namespace lastin::store_sim {

class Violation : public std::runtime_error {
  using runtime_error::runtime_error;
};

// The same for the same arguments, and different for different ones.
Record record_for(LogId log, Generation generation);

class History {
 public:
  struct Facts {
    Log log;
    Generation triggered{};  // Exclusive, as is the next.
    Generation promised{};   // A writer or a reader has been told that these are final.
    std::set<Generation> dropped_at_source;
    std::map<Generation, Entry> seen;
  };

  History(const Network& network, std::ostream* out) : network_(network), out_(out) {}

  void fault(const std::string& what);
  void opened(const Log& log);
  void triggered(LogId log, bool dropped);
  void confirmed(LogId log, Generation end);

  // Each takes what was promised when the reader's call began.
  struct Call {
    std::size_t reader = 0;
    LocalTime began;
    Generation promised{};
  };
  [[nodiscard]] Call begin(std::size_t reader, LogId log) const;
  void got(const Call& call, LogId log, const Entry& entry);
  void pending(const Call& call, LogId log, Generation generation);
  void unsure(const Call& call, LogId log);

  void require(bool holds, const std::string& promise) const;

  std::map<LogId, Facts> logs;
  bool may_drop = true;

 private:
  void write(const char* event, LogId log, const nlohmann::ordered_json& fields);

  const Network& network_;
  std::ostream* out_;
};

}  // namespace lastin::store_sim
