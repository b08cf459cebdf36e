// The barriers that were asked about lately.
//
// Opening one reads the store's catalogue and the run's facts, which costs more than a record does.
// After a second it is looked up again, because a run may grow or be deleted, or its name be taken
// a second time. Only one whose run has ended is then kept, with the steps that it has worked out.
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
  struct Opened {
    query::Source source;
    std::optional<std::uint64_t> final_state;  // As Reader's, before the source was opened.
  };

  explicit Sources(const Reader::Connect& connect) : connect_(connect), reader_(connect) {}

  [[nodiscard]] Reader& reader() { return reader_; }
  [[nodiscard]] std::unique_ptr<Channel> connect() const { return connect_(); }
  // As query::open_barrier(), or with a component open_component(), from any thread.
  Opened open(const std::string& run, const std::string& barrier,
              const std::optional<std::string>& component = {});

 private:
  using Clock = std::chrono::steady_clock;
  using Name = std::tuple<std::string, std::string, std::optional<std::string>>;
  struct Kept {
    Opened opened;
    Clock::time_point looked_up_at;
  };

  void keep(const Name& name, Kept kept);

  Reader::Connect connect_;
  Reader reader_;
  std::mutex mutex_;
  std::map<Name, Kept> kept_;
};

}  // namespace lastin::serve
