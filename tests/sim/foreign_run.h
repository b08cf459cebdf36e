// Nodes on the C API's state machine, on one host and in virtual time.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "oracle/ledger.h"
#include "probe/capi/foreign_node.h"

namespace lastin::oracle {

class ForeignRun {
 public:
  static constexpr Nanos kLinkNs = 10 * kMicro;

  explicit ForeignRun(std::uint32_t nodes, Nanos node_timeout_ns = 120 * kSecond) {
    const auto layout = std::make_shared<Layout>(RunInfo{.nodes = nodes}, 0);
    for (std::uint32_t node = 0; node < nodes; ++node) {
      machines_.emplace_back(*this, NodeConfig{.self = NodeId{node},
                                               .layout = layout,
                                               .node_timeout_ns = node_timeout_ns,
                                               .clock = ClockId{1}});
      after(0, node, [=, this] {
        (*this)[node].start();
        tick(node);
      });
    }
    pass(kMilli);
  }

  ForeignNode& operator[](std::uint32_t node) { return machines_[node].node; }
  [[nodiscard]] LocalTime now() const { return now_; }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }

  // The node does that so much later, or once it runs again.
  void after(Nanos later_ns, std::uint32_t node, std::function<void()> action) {
    due_.emplace(now_ + later_ns, std::pair(node, std::move(action)));
  }
  void stop(std::uint32_t node, Nanos length_ns) { machines_[node].woken = now_ + length_ns; }
  void pass(Nanos length_ns) {
    const LocalTime end = now_ + length_ns;
    while (due_.begin()->first <= end) {
      auto next = due_.extract(due_.begin());
      now_ = next.key();
      Machine& machine = machines_[next.mapped().first];
      if (now_ < machine.woken) {
        next.key() = machine.woken;
        due_.insert(std::move(next));
        continue;
      }
      next.mapped().second();
      machine.node.flush();
    }
    now_ = end;
  }
  // What the node's latest call has left for its runtime to carry.
  std::string record_of(std::uint32_t node) {
    lastin_record record;
    (*this)[node].piggyback().collect(&record);
    return {record.bytes, record.bytes + record.size};
  }

 private:
  struct Machine final : Host {
    Machine(ForeignRun& all, NodeConfig config) : run(all), node(std::move(config), *this) {}

    LocalTime now() override { return run.now_; }
    RecordSink& sink() override { return run.ledger_; }
    void transmit(NodeId to, std::string_view datagram, std::uint64_t /*stamp*/) override {
      const LocalTime came = run.now_ + kLinkNs;
      run.after(kLinkNs, raw(to), [=, this, bytes = std::string(datagram)] {
        run[raw(to)].on_datagram(bytes, {came, {came, came}});
      });
    }

    ForeignRun& run;
    ForeignNode node;
    LocalTime woken;
  };

  void tick(std::uint32_t node) {
    (*this)[node].pauses().beat(now_);
    if ((*this)[node].next_timer() <= now_) (*this)[node].on_timer();
    after(ForeignNode::kPauseBeatNs, node, [=, this] { tick(node); });
  }

  LocalTime now_{kSecond};
  std::multimap<LocalTime, std::pair<std::uint32_t, std::function<void()>>> due_;
  Ledger ledger_;
  std::deque<Machine> machines_;
};

}  // namespace lastin::oracle
