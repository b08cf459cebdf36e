// What kept the word of the run's start from a node, on its way down the world tree.
#pragma once

#include "inband/tracer.h"

namespace lastin {

class RunStart {
 public:
  void on_message(const Envelope& envelope, ByteReader& in, NodeId self);
  // The node starts now. Writes what its children are to be told.
  void pass_on(NodeId self, LocalTime now, ByteWriter& out);
  // How much sooner the others started.
  [[nodiscard]] Nanos late_ns() const;
  // The origin of whatever waits for the start.
  [[nodiscard]] Origin origin(Tracer& tracer, LocalTime at) const;

 private:
  void add(const Stall& stall);

  Stalls stalls_;
  std::optional<LocalTime> received_;
};

}  // namespace lastin
