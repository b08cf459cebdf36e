// What a node's logic is handed: settings, a clock, a network and a place for records.
// Real processes and the simulator each implement this once.
#pragma once

#include <memory>
#include <string_view>

#include "clock/time.h"
#include "record/sink.h"
#include "tree/layout.h"

namespace lastin {

struct NodeConfig {
  NodeId self{};
  std::shared_ptr<const Layout> layout;
  std::uint32_t incarnation = 1;  // Random and not zero: tells a new process from the old one.
  bool profile = true;
  std::uint32_t workers = 1;
  Nanos tie_ns = 100;
  Nanos node_timeout_ns = 120 * kSecond;
  Nanos stamp_period_ns = 100 * kMilli;
  std::size_t buffer_records = kDefaultBufferRecords;
  std::size_t ring_ops = 8'192;        // A power of two.
  std::size_t kept_triggers = 16'384;  // For each barrier.
};

class Host {
 public:
  virtual ~Host() = default;

  virtual LocalTime now() = 0;
  // Sends a datagram, which may be lost, repeated or overtaken. If `stamp` is not zero, the host
  // should later pass it to Node::on_transmit_stamp. It must not call the node from in here.
  virtual void transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) = 0;
  // Called only when profiling, and only on node 0 and on barriers' roots.
  virtual RecordSink& sink() = 0;
};

}  // namespace lastin
