// What the public API runs on: something that owns a Node and drives it.
#pragma once

#include "probe/tasks/owning_process.h"

namespace lastin {

class Node;
struct EventState;

class Executor {
 public:
  virtual ~Executor() = default;

  // Gives the calling thread sole use of the node.
  virtual Node& enter() = 0;
  // Ends that. The executor then flushes the node, and sees to its ready ops and its timer.
  virtual void leave() = 0;
  // Between those two: takes in the messages that have come, so that what they release goes first.
  virtual void catch_up() {}
  // Blocks until the event has triggered or the run has failed.
  virtual void wait(EventState& event) = 0;
  // Called after Node::finish(): blocks until the node has stopped. One that cannot block, such
  // as the simulator's, returns at once and goes on driving the node.
  virtual void join() = 0;

  [[nodiscard]] bool in_forked_child() const { return !owner_.is_this_one(); }

 private:
  OwningProcess owner_;
};

}  // namespace lastin
