#include "chain/profiler.h"

#include <algorithm>

namespace lastin {

Profiler::Profiler(const Tree& world, std::size_t ring_ops, Post& post)
    : post_(post),
      typicals_(world, post),
      names_(post),
      tracer_(ring_ops, typicals_, names_, post.self()),
      walker_(tracer_.ring(), post) {}

void Profiler::occupy_memory() {
  tracer_.ring().occupy_memory();
  walker_.occupy_memory();
}

Recorder& Profiler::add_recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity,
                                 RecordSink& sink) {
  return recorders_.try_emplace(id, id, info, capacity, post_, names_, sink).first->second;
}

void Profiler::remove_recorder(BarrierId id) {
  recorders_.at(id).close("");
  recorders_.erase(id);
}

bool Profiler::on_message(MessageType type, ByteReader& in) {
  switch (type) {
    case MessageType::walk:
      walker_.on_walk(in);
      return true;
    case MessageType::fragment: {
      const Fragment fragment = Fragment::decode(in, likely_trail_);
      const auto found = recorders_.find(fragment.id.barrier);
      if (found == recorders_.end()) throw Malformed("a walk came home to the wrong node");
      found->second.on_fragment(fragment);
      return true;
    }
    case MessageType::name_query:
      names_.on_query(in);
      return true;
    case MessageType::name:
      names_.on_name(in);
      for (auto& [id, recorder] : recorders_) recorder.advance();
      return true;
    case MessageType::samples:
      typicals_.on_samples(in);
      return true;
    case MessageType::figures:
      typicals_.on_figures(in);
      return true;
    default:
      return false;
  }
}

LocalTime Profiler::next_timer() const {
  LocalTime next = typicals_.next_timer();
  for (const auto& [id, recorder] : recorders_) next = std::min(next, recorder.next_timer());
  return next;
}

void Profiler::on_timer(LocalTime now) {
  typicals_.on_timer(now);
  for (auto& [id, recorder] : recorders_) {
    if (recorder.next_timer() <= now) recorder.start_walks();
  }
}

void Profiler::hurry() {
  for (auto& [id, recorder] : recorders_) recorder.start_walks();
}

bool Profiler::idle() const {
  return std::ranges::all_of(recorders_, [](const auto& entry) { return entry.second.idle(); });
}

void Profiler::close(const std::string& failure) {
  for (auto& [id, recorder] : recorders_) recorder.close(failure);
}

}  // namespace lastin
