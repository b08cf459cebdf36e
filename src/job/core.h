// What every kind of node is built on: its connections, the run's life and the profiler. It does no
// I/O and is single-threaded. A subclass adds the application: lastin's own runtime (node.h), or an
// adapter for another one.
#pragma once

#include <memory>

#include "inband/profiler.h"
#include "inband/run_start.h"
#include "job/host.h"
#include "job/lifecycle.h"

namespace lastin {

// A node that `recovers`, and has recorded for a while, throws this and does not stop the
// recording. Discard it without closing its logs.
struct NeedsSuccessor : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Core : Mesh::Receiver, Lifecycle::Listener {
 public:
  static constexpr std::size_t kAllDeferred = ~std::size_t{0};

  // A host that gives a shorter `beat_ns` calls pauses().beat() that often.
  Core(NodeConfig config, Host& host, Nanos beat_ns = FailureDetector::kTickNs);

  // The host calls these, and flush() after each batch of them.
  void on_datagram(std::string_view datagram, const Stamp& received);
  void on_transmit_stamp(NodeId to, std::uint64_t stamp, const Stamp& sent);
  void on_exit_notice(const FailureReason& reason, bool clean = false);
  [[nodiscard]] LocalTime next_timer() const;
  void on_timer();
  // Whether its timer may be tens of milliseconds late, and had better be than wake the node.
  [[nodiscard]] bool timer_can_wait(LocalTime now) const {
    return config_.crowded && started_ && !ending() && !mesh_.lossy(now);
  }
  // It delivers at most `limit` of the profiler's deferred messages, and sends their results only
  // if that was enough. A host that passes a limit must come back while has_deferred() holds.
  void flush(std::size_t limit = kAllDeferred);
  [[nodiscard]] bool has_deferred() const { return !stopped() && mesh_.has_deferred(); }

  // The run starts when all nodes have called start(). It stops when all have called finish(),
  // which implies start(), and no work is left. However it ends, a node drains before it stops:
  // its barriers are closed, and their records are saved or left in a file.
  void start();
  void finish();
  // The same for a node that must not hold its program up: the run fails if it has not ended
  // `limit_ns` after the first such call. A peer's silence before that counts towards it.
  void finish_within(Nanos limit_ns);
  // That limit, if it runs, counts from now.
  void restart_finish_limit();
  // Fails the run, for something that `node` is known to have done. `how` completes "node 5 ...".
  // If the run has failed already, this is taken for a consequence, and is not named.
  // In another runtime only the profiling ends.
  void fail(NodeId node, std::string_view how);
  // The same, for a failure that is the program's in any runtime.
  void fail_program(NodeId node, std::string_view how);
  // The same for an op of this node, which is named whatever else has failed.
  void fail_op(std::string_view how) { lifecycle_.fail({config_.self, how}); }
  // For a failure of the profiler itself. Recording stops on every node, node 0 says so, and each
  // generation that is not yet recorded is dropped with that reason. The application goes on, and
  // so does the in-band record. `how` completes "node 5 ...", of this node.
  void stop_recording(std::string_view how);
  // Runs some of the profiler's work, unless recording has stopped. Any exception stops it.
  template <class Work>
  void guard(const Work& work) {
    if (recording()) attempt(work);
  }
  // The same for work that goes on after recording has stopped, as the in-band record does.
  template <class Work>
  void attempt(const Work& work) {
    try {
      work();
    } catch (const std::exception& error) {
      stop_recording(std::string("had an error: ") + error.what());
    }
  }
  [[nodiscard]] bool recording() const { return profiler_ && !lifecycle_.recording_stopped(); }

  // When the run started. The word of that may have come much later.
  [[nodiscard]] const std::optional<LocalTime>& started() const { return started_; }
  // From then on, the origin of whatever waits for the start.
  [[nodiscard]] const Origin& start_origin() const { return start_origin_; }
  [[nodiscard]] bool ending() const { return lifecycle_.ending(); }
  [[nodiscard]] bool stopped() const { return lifecycle_.stopped(); }
  // Other nodes' failures are added to it until this one has stopped.
  [[nodiscard]] const std::optional<Failure>& failure() const { return lifecycle_.failure(); }
  [[nodiscard]] const FailureReason& failure_reason() const { return lifecycle_.failure_reason(); }
  // On node 0, the whole run's.
  [[nodiscard]] const Stranded& stranded() const { return lifecycle_.stranded(); }

  [[nodiscard]] const NodeConfig& config() const { return config_; }
  Host& host() { return host_; }
  Mesh& mesh() { return mesh_; }
  PauseDetector& pauses() { return pauses_; }
  // Null with profiling off.
  Profiler* profiler() { return profiler_.get(); }
  [[nodiscard]] const NodeSet& silent_peers() const { return detector_.silent_peers(); }
  // Some peer has been out of reach for the node timeout, which nodes that recover live through.
  [[nodiscard]] bool timed_out() const { return timed_out_; }
  // On node 0, all that is known in the run.
  [[nodiscard]] const Silence& silence() const { return detector_.silence(); }
  void set_stopped(NodeSet ranks) { detector_.set_stopped(std::move(ranks)); }
  // Whether others may be waiting for this node to pass a message on. While this is false, a host
  // may leave datagrams in its socket until the next timer: their stamps keep their order.
  [[nodiscard]] bool on_call() const {
    return duties_ > 0 || !started_ || lifecycle_.ending() || mesh_.bulky();
  }
  void change_duties(int change) { duties_ += change; }
  // For a barrier whose root is this node. Needs profiling on.
  Recorder& add_recorder(BarrierId id, const BarrierInfo& info);

 protected:
  // A message that is not the core's. In the application's lane it may throw Malformed, which
  // fails the run. In the profiler's, any exception stops the recording, and then only `waiting`
  // comes.
  virtual void receive(MessageType type, const Envelope& envelope, ByteReader& in) = 0;
  virtual void on_started() = 0;
  // Once at most, on every node. Drop what is not yet recorded, and wait for no profiler's message.
  virtual void drop_the_rest(const std::string& /*reason*/) {}
  // Once, as the run ends: closes the barriers that the subclass opened in the sink itself.
  // `failure` is empty after a clean end.
  virtual void close_logs(const std::string& /*failure*/) {}
  // Whether the program has a runtime of its own, and so can go on without this node.
  [[nodiscard]] virtual bool only_profiles() const { return false; }
  // What a user knows a node as.
  [[nodiscard]] virtual std::string name_of(NodeId node) const;
  // Called five times a second.
  virtual void on_tick(LocalTime now) = 0;
  // Does whatever has been put off, before anything is transmitted.
  virtual void settle() = 0;
  // The application can do more without a message coming.
  [[nodiscard]] virtual bool busy() const = 0;

 private:
  void on_message(MessageType type, const Envelope& envelope, ByteReader& in) final;
  void on_broken(Lane lane, NodeId node, const std::string& how) final;
  void pass_on_start(ByteWriter& word) final;
  void on_start(LocalTime at) final;
  void on_failure() final;
  void on_half_lingered() final;
  [[nodiscard]] std::string reason_for_logs() const;
  void on_work_done() final;
  void on_recording_stopped(const std::string& reason) final;
  bool drain() final;
  std::string unannounced_logs() final { return host_.unannounced_logs(); }
  bool announce_logs(std::string_view logs) final { return host_.announce_logs(logs); }
  [[nodiscard]] bool idle() const final;
  void report_silence();

  NodeConfig config_;
  Host& host_;
  Mesh mesh_;
  FailureDetector detector_;
  Lifecycle lifecycle_;
  PauseDetector pauses_;
  std::unique_ptr<Profiler> profiler_;
  RunStart run_start_;
  std::optional<LocalTime> started_;
  Origin start_origin_;
  LocalTime tick_due_;
  Nanos finish_limit_ns_ = 0;
  LocalTime finish_by_ = LocalTime::never();
  Silence reported_;
  int duties_ = 0;
  bool timed_out_ = false;
  bool draining_ = false;  // The sink must hear nothing more.
};

}  // namespace lastin
