// At a communicator's root: settles its barrier's name, and hands its generations to the recorder.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "mpi/registry.h"
#include "runtime/core.h"

namespace lastin::mpi {

class Scribe {
 public:
  // `named` is called once, before the first generation is added.
  Scribe(const Communicator& communicator, Core& core, Registry& registry,
         std::function<void(std::string_view)> named);

  // The program has set the communicator's name. That counts until open().
  void renamed();
  void on_grant(ByteReader& in);
  // A communicator becomes a barrier only when it has a generation.
  void open() {
    if (!wanted_) choose_name();
  }
  [[nodiscard]] bool ready() const { return recorder_ != nullptr; }

  void add(Nanos since_start_ns, const Standings& standings, const NodeSet& crowd, LocalTime now);
  void waiting_for(const NodeSet& missing);
  // For a freed communicator. False while records are unfinished.
  bool close();

 private:
  void choose_name();
  void begin(const std::string& name);

  const Communicator& communicator_;
  Core& core_;
  Registry& registry_;
  std::function<void(std::string_view)> named_;
  std::optional<std::string> wanted_;
  std::map<std::string, std::optional<std::string>> grants_;
  Recorder* recorder_ = nullptr;
  Generation next_{};
  Nanos previous_ns_ = 0;
  std::pair<Generation, NodeSet> waiting_;
};

}  // namespace lastin::mpi
