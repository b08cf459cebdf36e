#include "job/core.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lastin {

Core::Core(NodeConfig config, Host& host, Nanos beat_ns)
    : config_(std::move(config)),
      host_(host),
      mesh_({config_.self, config_.layout.get(), config_.incarnation, config_.profile,
             config_.stamp_period_ns, config_.clock, config_.recovers, config_.crowded},
            host, *this),
      detector_(*config_.layout, mesh_, config_.node_timeout_ns, config_.recovers),
      lifecycle_(*config_.layout, mesh_, detector_, *this),
      pauses_(host.now(), beat_ns),
      tick_due_(host.now() + FailureDetector::kTickNs) {
  if (config_.profile) {
    profiler_ = std::make_unique<Profiler>(*config_.layout, config_.ring_ops, pauses_, mesh_);
  }
}

void Core::on_datagram(std::string_view datagram, const Stamp& received) {
  if (!stopped()) mesh_.on_datagram(datagram, received);
}

void Core::on_transmit_stamp(NodeId to, std::uint64_t stamp, const Stamp& sent) {
  mesh_.on_transmit_stamp(to, stamp, sent);
}

void Core::on_exit_notice(const FailureReason& reason, bool clean) {
  if (!stopped()) lifecycle_.on_exit_notice(reason, clean);
}

void Core::on_message(MessageType type, const Envelope& envelope, ByteReader& in) {
  if (type == MessageType::start && profiler_ && !in.done())
    run_start_.on_message(envelope, in, config_.self);
  if (lifecycle_.on_message(type, envelope.from, in)) return;
  if (type == MessageType::silent) {
    detector_.on_report(envelope.from, in);
    return report_silence();
  }
  const bool for_records = lane_of(type) == Lane::profiler && type != MessageType::waiting;
  if (for_records && lifecycle_.recording_stopped()) return;
  if (draining_ && is_work(type)) throw Malformed("work came after the run's end");
  if (draining_ || (for_records && profiler_ && profiler_->on_message(type, in))) return;
  receive(type, envelope, in);
}

void Core::on_broken(Lane lane, NodeId node, const std::string& how) {
  if (lane == Lane::application) return fail_program(node, how);
  // A lasting fault meets the successor sooner, and then stops the recording.
  constexpr Nanos kWorthStartingAgainNs = 30 * kSecond;
  if (config_.recovers && recording() && !ending() && !draining_ && started_ &&
      host_.now() - *started_ >= kWorthStartingAgainNs) {
    throw NeedsSuccessor(fmt::format("{} {}", name_of(node), how));
  }
  lifecycle_.stop_recording(fmt::format("recording stopped when {} {}", name_of(node), how));
}

std::string Core::name_of(NodeId node) const { return fmt::format("node {}", raw(node)); }

void Core::stop_recording(std::string_view how) {
  on_broken(Lane::profiler, config_.self, std::string(how));
}

void Core::on_recording_stopped(const std::string& reason) {
  if (!profiler_ || draining_) return;
  profiler_->stop(reason);
  drop_the_rest(reason);
  if (config_.self == NodeId{0}) host_.warn(reason + "; the program goes on");
}

void Core::fail(NodeId node, std::string_view how) {
  if (!only_profiles() || !failure_reason().empty()) return fail_program(node, how);
  lifecycle_.fail(FailureReason(node, how).of_profiling());
}

void Core::fail_program(NodeId node, std::string_view how) {
  lifecycle_.fail(failure_reason().empty() ? FailureReason(node, how) : FailureReason());
}

void Core::start() { lifecycle_.start(); }

void Core::finish() {
  start();
  lifecycle_.finish();
}

void Core::finish_within(Nanos limit_ns) {
  finish();
  finish_limit_ns_ = limit_ns;
  finish_by_ = std::min(finish_by_, host_.now() + limit_ns);
}

void Core::restart_finish_limit() {
  if (finish_by_ != LocalTime::never()) finish_by_ = host_.now() + finish_limit_ns_;
}

Recorder& Core::add_recorder(BarrierId id, const BarrierInfo& info) {
  return profiler_->add_recorder(id, info, config_.buffer_records, host_.sink());
}

void Core::pass_on_start(ByteWriter& word) {
  if (profiler_ && config_.traces_ops) run_start_.pass_on(config_.self, host_.now(), word);
}

void Core::on_start(LocalTime at) {
  started_ = at - run_start_.late_ns();
  start_origin_.at = at;
  if (config_.traces_ops) {
    guard([&] {
      RecordSink* const sink = config_.self == NodeId{0} ? &host_.sink() : nullptr;
      if (sink != nullptr) sink->add_totals(TotalsWindow::of_set_up(host_.since_launch_ns()));
      start_origin_ = run_start_.origin(profiler_->tracer(), at);
      profiler_->start_totals(at - run_start_.late_ns(), sink);
    });
  }
  on_started();
}

void Core::on_failure() {
  guard([&] { profiler_->hurry(); });
  on_work_done();
}

std::string Core::reason_for_logs() const {
  if (!failure()) return "";
  return failure_reason().ends_only_profiling()
             ? fmt::format("{} when {}", kRecordingStopped, failure()->sentence())
             : failure()->sentence();
}

void Core::on_half_lingered() {
  if (!draining_) guard([&] { profiler_->pass_over_lost_walks(reason_for_logs()); });
}

void Core::on_work_done() {
  if (!draining_) guard([&] { profiler_->finish_totals(); });
}

bool Core::drain() {
  if (!std::exchange(draining_, true) && profiler_) {
    const std::string reason = reason_for_logs();
    profiler_->close(reason);
    close_logs(reason);
  }
  return host_.try_to_finish();
}

bool Core::idle() const { return started_ && !busy() && (!profiler_ || profiler_->idle()); }

void Core::report_silence() {
  if (!profiler_ || draining_ || config_.self != NodeId{0}) return;
  if (reported_ != detector_.silence()) host_.sink().silent(reported_ = detector_.silence());
}

LocalTime Core::next_timer() const {
  if (stopped()) return LocalTime::never();
  return std::min({tick_due_, mesh_.next_timer(), lifecycle_.next_timer(),
                   recording() && !draining_ ? profiler_->next_timer() : LocalTime::never()});
}

void Core::on_timer() {
  if (stopped()) return;
  const LocalTime now = host_.now();
  mesh_.on_timer(now);
  lifecycle_.on_timer(now);
  if (!draining_) guard([&] { profiler_->on_timer(now); });
  if (now < tick_due_) return;
  // Time in which this node was suspended is not taken from what it has to finish in.
  if (finish_by_ != LocalTime::never() && now > tick_due_ + kSecond) {
    finish_by_ = finish_by_ + (now - tick_due_);
  }
  pauses_.beat(now);
  tick_due_ = now + FailureDetector::kTickNs;
  if (lifecycle_.ending()) return;
  timed_out_ = detector_.tick(now);
  if (timed_out_ && !config_.recovers) {
    if (only_profiles())
      return lifecycle_.fail(FailureReason(silence(), detector_.timeout_ns()).of_profiling());
    // The others may have left because the run is over, which must not fail the program.
    if (!lifecycle_.stop_if_done()) lifecycle_.time_out(detector_.timeout_ns());
    return;
  }
  // A stopped agent's successor is heard in this time. Ending the run takes the rest of two
  // seconds.
  constexpr Nanos kLeastWaitNs = 1'350 * kMilli;
  const bool lost_peer = finish_by_ != LocalTime::never() &&
                         now >= finish_by_ - finish_limit_ns_ + kLeastWaitNs &&
                         !detector_.unreachable_for(finish_limit_ns_).empty();
  if (now >= finish_by_ || lost_peer) return lifecycle_.give_up(finish_limit_ns_);
  if (draining_) return;
  report_silence();
  on_tick(now);
}

void Core::flush(std::size_t limit) {
  if (stopped()) return;
  for (settle(); limit > 0 && mesh_.deliver_deferred(); --limit) settle();
  lifecycle_.review();
  mesh_.flush(limit > 0 ? Lane::profiler : Lane::application);
}

}  // namespace lastin
