// At a barrier's root: starts the walks for each triggered generation, a batch at a time, and hands
// the finished records to the sink in order.
#pragma once

#include <array>
#include <deque>
#include <string>

#include "chain/assembly.h"
#include "record/sink.h"
#include "tree/arrival.h"

namespace lastin {

// What the root knows when a generation triggers.
struct Triggered {
  Nanos since_start_ns = 0;
  const Completer* waited_on = nullptr;  // Null if the tree cannot be seen.
  const Standings* standings = nullptr;
  Milestone path_end;
};

class Recorder {
 public:
  // Holds at most `capacity` unfinished records. Generations past that are dropped.
  Recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity, Post& post, Names& names,
           RecordSink& sink);

  // For each generation in turn.
  void add(const Triggered& triggered, LocalTime now);
  void add_crowd(Generation generation, const NodeSet& nodes);
  void on_fragment(const Fragment& fragment);
  // Hands over what has become complete, as after a name has come.
  void advance();

  [[nodiscard]] LocalTime next_timer() const { return due_; }
  void start_walks();
  [[nodiscard]] bool idle() const { return drafts_.empty(); }
  // Drops what is unfinished, for the reason `failure`, and ends the barrier.
  void close(const std::string& failure);

 private:
  struct Draft {
    Record record;
    std::array<OpRef, kMaxChains> heads;
    std::vector<Assembly> chains;
    std::size_t waited_chain = 0;
    Stalls way_up;
    Milestone since;
    bool awaits_crowd = false;
    bool ended = false;
    std::uint64_t overflow = 0;  // How many generations after this one found no room.
  };

  Draft* find(Generation generation);
  std::optional<Nanos> usual_ns(Nanos duration_ns);
  bool finish(Draft& draft);
  void drop(Generation generation, const std::string& reason);
  void retire_front();

  BarrierId id_;
  std::size_t capacity_;
  Post& post_;
  Names& names_;
  RecordSink& sink_;

  Generation next_;
  std::deque<Draft> drafts_;
  std::size_t unwalked_ = 0;  // The newest drafts.
  LocalTime due_ = LocalTime::never();
  Nanos previous_ns_ = 0;
  Milestone previous_end_;
  std::optional<Generation> lost_;
  HeldLinks held_;
  std::array<Nanos, 63> durations_ns_{};
  std::uint64_t durations_ = 0;
  std::optional<Nanos> usual_ns_;
  bool closed_ = false;
};

}  // namespace lastin
