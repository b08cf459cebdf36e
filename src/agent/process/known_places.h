// The places of the addresses that a host's agents have looked up. A successor has them too, so
// that calls keep their names though their library has been replaced. Make it before the first
// fork.
#pragma once

#include <functional>
#include <map>

#include "os/inherited_redo_log.h"
#include "timeline/segment_reader.h"

namespace lastin::agent {

class KnownPlaces {
 public:
  using Places = std::vector<timeline::SourcePlace>;

  explicit KnownPlaces(RedoFile& file) : redo_(file) {}

  // The reference stays valid.
  const Places& find(const timeline::ReturnAddress& address,
                     const std::function<Places()>& look_up);

 private:
  void inherit();

  InheritedRedoLog redo_;
  pid_t reader_ = 0;  // The process that has read it.
  std::map<std::string, std::map<std::uint64_t, Places>> places_;
};

}  // namespace lastin::agent
