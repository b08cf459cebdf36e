// A few nodes in virtual time, on a program that makes them send every type of message.
#pragma once

#include "meddler.h"

namespace lastin {

// Some messages are sent only in a run that is costly or cut short.
enum class Twist { none, large_mail, failed_op, failed_sink, slow_link, held_op, burst, idle_node };

struct RunResult {
  bool clean = false;  // Every node stopped, and none failed.
  bool failed = false;
  std::size_t records = 0;
  std::size_t dropped = 0;
  std::size_t warnings = 0;
  std::size_t peak_bytes = 0;  // Of the heap, beyond what it held at first.
};

// The seed picks the tree, the settings and the delays. Throws if an exception leaves a node, if
// nodes never fall quiet, or if a sink is handed what a store could not take.
RunResult run_small(std::uint64_t seed, Twist twist, Meddler& meddler);

}  // namespace lastin
