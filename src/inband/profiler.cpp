#include "inband/profiler.h"

#include <algorithm>

#include "inband/arrival_ops.h"

namespace lastin {

Profiler::Profiler(const Layout& layout, std::size_t ring_ops, const PauseDetector& pauses,
                   Post& post)
    : typicals_(layout.world(), post),
      router_(std::make_unique<Router>(layout.world(), post)),
      names_(std::make_unique<Names>(*router_)),
      start_table_(layout.world(), post),
      tracer_(ring_ops, typicals_, *names_, start_table_.starts(), post.self()),
      totals_(layout.world(), post, tracer_),
      walker_(std::make_unique<Walker>(tracer_, start_table_.starts(), *router_)),
      answerer_(tracer_, *router_),
      pauses_(pauses),
      shared_(layout, pauses, *router_, *names_, ring_ops) {}

static_assert(sizeof(Profiler) <= kMaxHotBlockBytes);

void Profiler::occupy_memory() {
  tracer_.ring().occupy_memory();
  walker_->occupy_memory();
}

Recorder& Profiler::add_recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity,
                                 RecordSink& sink) {
  Recorder& recorder = recorders_.try_emplace(id, id, info, capacity, shared_, sink).first->second;
  shared_.recorders = recorders_.size();
  is_root_ = true;
  if (stopped_) recorder.stop(*stopped_);
  return recorder;
}

Recorder& Profiler::recorder_of(BarrierId id) {
  const auto found = recorders_.find(id);
  if (found == recorders_.end()) throw Malformed("an answer came to the wrong barrier's root");
  return found->second;
}

void Profiler::review() {
  due_ = std::min(totals_.next_timer(), answerer_.next_timer());
  totals_idle_ = stopped_ || totals_.idle();
}

void Profiler::start_totals(LocalTime at, RecordSink* sink) {
  totals_.start(at, sink);
  review();
}

void Profiler::finish_totals() {
  totals_.finish();
  review();
}

bool Profiler::on_message(MessageType type, ByteReader& in) {
  const bool taken = take(type, in);
  review();
  return taken;
}

bool Profiler::take(MessageType type, ByteReader& in) {
  switch (type) {
    case MessageType::walk:
      walker_->on_walk(in);
      return true;
    case MessageType::fragment: {
      const Fragment fragment = Fragment::decode(in, from_walkers_, likely_summary_);
      recorder_of(fragment.id.barrier).on_fragment(fragment);
      return true;
    }
    case MessageType::forwarded:
      router_->forward(in);
      return true;
    case MessageType::name_query:
      names_->on_query(in);
      return true;
    case MessageType::name:
      names_->on_name(in);
      for (auto& [id, recorder] : recorders_) recorder.advance();
      return true;
    case MessageType::totals:
      totals_.on_message(in);
      return true;
    case MessageType::peer_question:
      answerer_.on_question(in);
      return true;
    case MessageType::peer_answer:
      recorder_of(in.fixed<BarrierId>()).on_peer_answer(in);
      return true;
    case MessageType::pause_question:
      answer_pause_question(pauses_, shared_.post, in);
      return true;
    case MessageType::pause_answer:
      recorder_of(in.fixed<BarrierId>()).on_pause_answer(in);
      return true;
    case MessageType::arrival_question:
      answer_arrival_question(tracer_.ring(), shared_.post, in);
      return true;
    case MessageType::arrival_answer:
      recorder_of(in.fixed<BarrierId>()).on_arrival_answer(in);
      return true;
    case MessageType::samples:
      typicals_.on_samples(in);
      return true;
    case MessageType::figures:
      typicals_.on_figures(in);
      return true;
    case MessageType::generation_start:
      start_table_.on_announcement(in);
      return true;
    default:
      return false;
  }
}

void Profiler::on_timer(LocalTime now) {
  if (now < next_timer()) return;
  typicals_.on_timer(now);
  totals_.on_timer(now);
  answerer_.on_timer(now);
  review();
  if (shared_.due <= now) hurry();
  if (shared_.answers_due > now) return;
  shared_.answers_due = LocalTime::never();
  for (auto& [id, recorder] : recorders_) recorder.review_peers(now);
}

void Profiler::hurry() {
  for (Recorder* recorder : shared_.unwalked) recorder->start_walks();
  shared_.unwalked.clear();
  shared_.unwalked_generations = 0;
  shared_.due = LocalTime::never();
}

void Profiler::stop(const std::string& reason) {
  stopped_ = reason;
  review();
  for (auto& [id, recorder] : recorders_) recorder.stop(reason);
}

bool Profiler::records_idle() const {
  return std::ranges::all_of(recorders_, [](const auto& entry) { return entry.second.idle(); });
}

void Profiler::pass_over_lost_walks(const std::string& failure) {
  for (auto& [id, recorder] : recorders_) recorder.pass_over_lost_walks(failure);
}

void Profiler::close(const std::string& failure) {
  for (auto& [id, recorder] : recorders_) recorder.close(failure);
}

}  // namespace lastin
