// The barriers that were asked about lately.
//
// Finding one by name reads the store's whole catalogue, which costs more than a record does. They
// are kept for a second only, because a run may be deleted, or its name be taken a second time.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "query/source.h"

namespace lastin::serve {

class Sources {
 public:
  explicit Sources(Reader& reader) : reader_(reader) {}

  [[nodiscard]] Reader& reader() const { return reader_; }
  // As query::open_barrier(), from any thread.
  query::Source open(const std::string& run, const std::string& barrier);

 private:
  Reader& reader_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, query::Source> kept_;
  std::chrono::steady_clock::time_point kept_until_;
};

}  // namespace lastin::serve
