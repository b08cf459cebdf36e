// Everything that one node keeps for the profiler's sake, and the messages that it answers.
#pragma once

#include <map>

#include "inband/node_totals.h"
#include "inband/peer_answer.h"
#include "inband/recorder.h"
#include "inband/router.h"
#include "inband/tracer.h"
#include "inband/walker.h"

namespace lastin {

class Profiler {
 public:
  Profiler(const Layout& layout, std::size_t ring_ops, const PauseDetector& pauses, Post& post);
  // Every wake-up needs some of it. What only walks need is held apart.
  static void* operator new(std::size_t bytes) { return take_hot(bytes); }
  static void operator delete(void* block, std::size_t bytes) { free_hot(block, bytes); }

  // Takes the rings' memory now. Otherwise it comes page by page, each a fault on some op's path.
  void occupy_memory();

  Router& router() { return *router_; }
  Typicals& typicals() { return typicals_; }
  Names& names() { return *names_; }
  StartTable& start_table() { return start_table_; }
  Tracer& tracer() { return tracer_; }
  // As in NodeTotals.
  void start_totals(LocalTime at, RecordSink* sink);
  void finish_totals();
  // For a barrier whose root is this node. The reference stays valid.
  Recorder& add_recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity,
                         RecordSink& sink);

  // False if the message is not the profiler's.
  bool on_message(MessageType type, ByteReader& in);
  [[nodiscard]] LocalTime next_timer() const {
    const LocalTime own = std::min(due_, typicals_.next_timer());
    return is_root_ ? std::min({own, shared_.due, shared_.answers_due}) : own;
  }
  void on_timer(LocalTime now);

  // Starts every walk that was waiting for its batch.
  void hurry();
  // Drops each generation that is not yet recorded, now and later, for that reason.
  void stop(const std::string& reason);
  // No record is unfinished.
  [[nodiscard]] bool idle() const { return totals_idle_ && (!is_root_ || records_idle()); }
  // As in Recorder.
  void pass_over_lost_walks(const std::string& failure);
  void close(const std::string& failure);

 private:
  Recorder& recorder_of(BarrierId id);
  bool take(MessageType type, ByteReader& in);
  void review();
  [[nodiscard]] bool records_idle() const;

  // These are asked for at every wake-up, so they share a cache line with the typicals' timer.
  LocalTime due_ = LocalTime::never();  // For the totals and the answerer.
  bool totals_idle_ = true;
  bool is_root_ = false;
  Typicals typicals_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<Names> names_;
  StartTable start_table_;
  Tracer tracer_;
  NodeTotals totals_;
  std::unique_ptr<Walker> walker_;
  PeerAnswerer answerer_;
  const PauseDetector& pauses_;
  Recorder::Shared shared_;
  std::map<BarrierId, Recorder> recorders_;
  std::optional<std::string> stopped_;
  Fragment::Streams from_walkers_;
  PathSummary likely_summary_;
};

}  // namespace lastin
