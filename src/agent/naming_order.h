// Of calls and ops that would have one name, the first to be named keeps it. So the order of naming
// is written down, and a successor names all in that order before it names any other.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

class NamingOrder final : OpKinds::Listener {
 public:
  NamingOrder(Ranks& ranks, OpKinds& kinds, RedoLog& redo)
      : ranks_(ranks), kinds_(kinds), redo_(redo) {}

  // Call it before anything is named. Only the first call does anything.
  void follow_predecessors();
  // In place of OpKinds::set_first_build(), once that build is known for sure.
  void set_first_build(std::uint64_t build);

 private:
  enum class Event : std::uint8_t { first_build, named, heard };

  void on_named(NodeId rank, timeline::OpIndex op) override;
  void on_heard(const OpKind& kind) override;
  void write(Event event, const ByteWriter& details);

  Ranks& ranks_;
  OpKinds& kinds_;
  RedoLog& redo_;
  bool followed_ = false;
  bool knows_build_ = false;
};

}  // namespace lastin::agent
