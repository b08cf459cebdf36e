// Tells a slow link from a sender that was paused between stamping a message and sending it. The
// two look alike to the receiver, so the barrier's root asks the sender. If the root was paused
// itself, it also asks other nodes, since a stop of the whole run is no node's fault.
// So is the receiver of a briefly slow one, if its program says when messages came.
// The node of a long op or relay is asked too: its peers may only have been paused with it.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "arrival/layout.h"
#include "arrival/post.h"
#include "clock/pause_detector.h"
#include "record/path_summary.h"

namespace lastin {

// How much of a cause was spent standing still.
struct PausedTime {
  Nanos of_job_ns = 0;
  Nanos of_node_ns = 0;  // Beyond that.
};

// For a wait that all nodes had. A message's cause becomes a relay's, which alone can have that
// scope.
void charge_to_all(Cause& cause, Record& record);

// On the sender.
void answer_pause_question(const PauseDetector& pauses, Post& post, ByteReader& question);

// On a barrier's root, for one record at a time.
class SenderCheck {
 public:
  SenderCheck(BarrierId barrier, const Layout& layout, const PauseDetector& pauses, Post& post)
      : barrier_(barrier), layout_(layout), pauses_(pauses), post_(post) {}

  // Puts each of the record's causes that is a message between hosts down to its link, and asks
  // about those of a millisecond or more. `way_up` is what the last arrival met just before
  // `triggered`. Records that are `behind` wait for brief delays' answers half of the time at most.
  // Each link that the chain's fold lists ended as long before the last arrival as
  // `folded_ages_ns` says.
  void ask(Record& record, const Stalls& way_up, LocalTime triggered, bool behind,
           std::span<const Nanos> folded_ages_ns = {});
  // Takes an answer, after its barrier's id, and charges a sender that was paused.
  void on_answer(Record& record, ByteReader& in);
  [[nodiscard]] bool awaits_answers() const { return unanswered_ > 0 || awaits_brief_answers(); }
  // About brief delays, of which a lossy network has too many to wait for each.
  [[nodiscard]] bool awaits_brief_answers() const { return brief_unanswered_ > 0; }
  // For those that will never answer. If the others stood still, but are too few to stand for the
  // whole run, the cause is `unknown`.
  void do_without_witnesses(Record& record);
  // One for each cause.
  [[nodiscard]] std::vector<PausedTime> paused_times() const;
  // Those stay their links'.
  void give_up(LocalTime now);
  // With no time, nobody is asked, and a long delay that needed an answer is `unknown`.
  void set_has_time(bool has_time) { has_time_ = has_time; }

 private:
  enum class Role : std::uint8_t { sender, brief_sender, brief_reader, runner, witness };

  // Those that have yet to answer, and the least that the others stood still for.
  struct Witnesses {
    std::size_t asked = 0;
    std::size_t awaited = 0;
    Nanos stopped_ns = 0;
    Nanos job_paused_ns = 0;
    Nanos runner_stopped_ns = 0;  // The cause's own node.

    [[nodiscard]] bool runner_was_alone() const;
  };

  void conclude(Witnesses& told, Cause& cause, Record& record) const;
  static bool is_brief(Role role) {
    return role == Role::brief_sender || role == Role::brief_reader;
  }
  void ask_node(NodeId node, Role role, const Interval& time, Record& record, std::size_t index);
  void rest(LocalTime now) { rests_until_ = now + (now - asked_at_); }

  BarrierId barrier_;
  const Layout& layout_;
  const PauseDetector& pauses_;
  Post& post_;
  std::vector<Witnesses> witnesses_;  // One for each cause.
  std::size_t unanswered_ = 0;
  std::size_t brief_unanswered_ = 0;
  bool has_time_ = true;
  LocalTime asked_at_;
  LocalTime rests_until_{std::numeric_limits<Nanos>::min()};
};

}  // namespace lastin
