// Takes the totals of the ops that a tracer has seen up the world tree to node 0's sink, a window
// at a time. Each node joins its subtree's into one message.
#pragma once

#include <functional>
#include <map>

#include "inband/tracer.h"
#include "record/sink.h"

namespace lastin {

class NodeTotals {
 public:
  NodeTotals(const Tree& world, Post& post, Tracer& tracer)
      : world_(world), post_(post), tracer_(tracer) {}

  // It does nothing before this. Only node 0 has a `sink`.
  void start(LocalTime at, RecordSink* sink);
  void on_message(ByteReader& in);
  [[nodiscard]] LocalTime next_timer() const { return timer_; }
  void on_timer(LocalTime now);
  // No more ops will run.
  void finish();
  [[nodiscard]] bool idle() const { return !finished_ || joined_.empty(); }

 private:
  // A window's start, and its end unless it is a node's last.
  using Key = std::pair<Nanos, std::optional<Nanos>>;
  struct Joined {
    TotalsWindow window;
    std::unordered_map<std::uint64_t, std::uint32_t> places;  // By label.
    std::size_t nodes = 0;
    LocalTime since;
  };

  void end_window(Nanos to_ns, bool last);
  void join(const TotalsWindow& window, bool last);
  void pass_on(std::map<Key, Joined>::iterator joined);
  void set_timer();
  [[nodiscard]] LocalTime due(const Joined& joined) const;

  LocalTime timer_ = LocalTime::never();  // Kept, since it is asked for after every message.
  const Tree& world_;
  Post& post_;
  Tracer& tracer_;
  RecordSink* sink_ = nullptr;
  std::optional<LocalTime> start_;
  std::size_t subtree_nodes_ = 0;
  Nanos from_ns_ = 0;
  Nanos end_ns_ = 0;
  bool finished_ = false;
  std::map<Key, Joined> joined_;
};

}  // namespace lastin
