// A run's start and its end, orderly or failed, agreed along the world tree. Either end takes the
// same last steps: drain the records, have the last messages acknowledged, stop.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "job/failure_detector.h"
#include "net/failure_reason.h"

namespace lastin {

// Ops that had not become ready when the run ended.
struct Stranded {
  std::uint64_t ops = 0;
  NodeId first{};  // The lowest node that has one.

  void add(const Stranded& more);
  bool operator==(const Stranded&) const = default;
};

class Lifecycle {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // It may add to the `word` that the children get.
    virtual void pass_on_start(ByteWriter& /*word*/) {}
    virtual void on_start(LocalTime at) = 0;
    virtual void on_failure() = 0;
    // Half of the time for which survivors stay has passed.
    virtual void on_half_lingered() = 0;
    // No more ops will run anywhere. What it sends now is still delivered. It may be told again.
    virtual void on_work_done() {}
    virtual void on_recording_stopped(const std::string& reason) = 0;
    // No more records can be completed. Called until it says that this node's are safe.
    virtual bool drain() = 0;
    // After that, as in job/host.h.
    virtual std::string unannounced_logs() = 0;
    virtual bool announce_logs(std::string_view logs) = 0;
    // Nothing can happen here until a message comes.
    [[nodiscard]] virtual bool idle() const = 0;
    [[nodiscard]] virtual std::size_t unfinished_ops() const { return 0; }
  };

  Lifecycle(const Layout& layout, Mesh& mesh, const FailureDetector& detector, Listener& listener);

  // The run starts when every node has called start(), and stops when every node has called
  // finish() and is idle, with no work on its way, and has then drained.
  void start();
  void finish() { finishing_ = true; }
  // Fails the run, or adds to the reason why it has failed. Every node is told.
  void fail(const FailureReason& reason);
  // Fails the run for what the detector has observed.
  void time_out(Nanos timeout_ns) { fail({detector_.silence(), timeout_ns}); }
  // The same where each node has a limit of its own, so that none need acknowledge the news.
  void give_up(Nanos timeout_ns);
  // For a node that may have missed the word to stop. False unless all work is done, and this node
  // has said its last.
  bool stop_if_done();
  // As in job/exit_notice.h.
  void on_exit_notice(const FailureReason& reason, bool clean);
  // The first reason stands, and is told to every node. The run goes on.
  void stop_recording(const std::string& reason);

  // False if the message is not about the run's life.
  bool on_message(MessageType type, NodeId from, ByteReader& in);
  // Call after anything has happened.
  void review();
  [[nodiscard]] LocalTime next_timer() const {
    return std::min({due_, drain_due_, halt_due_, untold_ ? tell_due_ : LocalTime::never()});
  }
  void on_timer(LocalTime now);

  // The run is over, though this node may still be telling others so.
  [[nodiscard]] bool ending() const { return leave_by_.has_value(); }
  [[nodiscard]] bool stopped() const { return stopped_; }
  // Set once this node must do no more work. It can grow until the node has stopped.
  [[nodiscard]] const std::optional<Failure>& failure() const { return failure_; }
  [[nodiscard]] const FailureReason& failure_reason() const { return reason_; }
  [[nodiscard]] bool recording_stopped() const { return recording_stopped_; }
  // In this node's subtree, once the run has stopped without a failure.
  [[nodiscard]] const Stranded& stranded() const { return tally_.stranded; }

 private:
  struct Tally {
    std::array<WorkCount, kLanes> work;
    Stranded stranded;
    // They go up with the last census, and down with the word to stop until a node announces them.
    std::string unannounced_logs;

    void add_unannounced(std::string_view logs);
    bool operator==(const Tally&) const = default;
  };

  void tell_children(const ByteWriter& message);
  void count_ready();
  void begin();
  void take_census();
  bool drained();
  bool ready_to_answer();
  void answer_census();
  void learn(const FailureReason& reason, std::optional<NodeId> from);
  void halt();
  void tell_failure();
  void stop();
  void end(Nanos linger_ns);

  const Layout& layout_;
  Mesh& mesh_;
  const FailureDetector& detector_;
  Listener& listener_;
  std::optional<NodeId> parent_;
  std::vector<NodeId> children_;

  std::size_t unready_;
  bool start_called_ = false;
  bool finishing_ = false;
  bool recording_stopped_ = false;
  // The first census needs no question: each node answers when it can.
  std::optional<std::size_t> untallied_;
  // The last census waits for each node to drain. A node that left before that, with an error,
  // could have its launcher kill a root that is still saving.
  bool last_census_ = false;
  bool work_done_ = false;
  bool confirming_ = false;  // This census follows the last at once.
  Nanos census_pause_ns_ = 0;
  std::uint64_t received_when_due_ = 0;  // Of the application's work, when a census was last due.
  Tally tally_;
  std::optional<Tally> previous_tally_;

  std::optional<FailureReason> suspicion_;
  FailureReason reason_;
  std::optional<Failure> failure_;
  NodeSet gone_;  // Nodes that may pass no news on, and acknowledge none.
  bool untold_ = false;
  LocalTime tell_due_{std::numeric_limits<Nanos>::min()};
  LocalTime halt_due_ = LocalTime::never();

  std::optional<LocalTime> leave_by_;
  bool lingered_ = false;
  bool stopped_ = false;
  LocalTime drain_due_ = LocalTime::never();
  LocalTime due_ = LocalTime::never();
};

}  // namespace lastin
