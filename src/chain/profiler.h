// Everything that one node keeps for the profiler's sake, and the messages that it answers.
#pragma once

#include <map>

#include "chain/recorder.h"
#include "chain/tracer.h"
#include "chain/walker.h"

namespace lastin {

class Profiler {
 public:
  Profiler(const Tree& world, std::size_t ring_ops, Post& post);

  // Takes the rings' memory now. Otherwise it comes page by page, each a fault on some op's path.
  void occupy_memory();

  Typicals& typicals() { return typicals_; }
  Names& names() { return names_; }
  Tracer& tracer() { return tracer_; }
  Walker& walker() { return walker_; }
  // For a barrier whose root is this node. The reference stays valid.
  Recorder& add_recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity,
                         RecordSink& sink);
  // Ends a barrier before the run does. Its recorder must be idle.
  void remove_recorder(BarrierId id);

  // False if the message is not the profiler's.
  bool on_message(MessageType type, ByteReader& in);
  [[nodiscard]] LocalTime next_timer() const;
  void on_timer(LocalTime now);

  // Starts every walk that was waiting for its batch.
  void hurry();
  // No record is unfinished.
  [[nodiscard]] bool idle() const;
  void close(const std::string& failure);

 private:
  Post& post_;
  Typicals typicals_;
  Names names_;
  Tracer tracer_;
  Walker walker_;
  std::map<BarrierId, Recorder> recorders_;
  Trail likely_trail_;
};

}  // namespace lastin
