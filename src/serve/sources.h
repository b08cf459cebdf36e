// The barriers that were asked about lately.
//
// Finding one by name reads the store's whole catalogue, which costs more than a record does. They
// are kept for a second only, because a run may be deleted, or its name be taken a second time.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "query/read/source.h"
#include "store/log/channel.h"

namespace lastin::serve {

class Sources {
 public:
  explicit Sources(const Reader::Connect& connect) : connect_(connect), reader_(connect) {}

  [[nodiscard]] Reader& reader() { return reader_; }
  [[nodiscard]] std::unique_ptr<Channel> connect() const { return connect_(); }
  // As query::open_barrier(), or with a component open_component(), from any thread.
  query::Source open(const std::string& run, const std::string& barrier,
                     const std::optional<std::string>& component = {});

 private:
  Reader::Connect connect_;
  Reader reader_;
  std::mutex mutex_;
  std::map<std::tuple<std::string, std::string, std::optional<std::string>>, query::Source> kept_;
  std::chrono::steady_clock::time_point kept_until_;
};

}  // namespace lastin::serve
