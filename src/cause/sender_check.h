// Tells a slow link from a sender that was paused between stamping a message and sending it. The
// two look alike to the receiver, so the barrier's root asks the sender. If the root was paused
// itself, it also asks other nodes, since a stop of the whole run is no node's fault.
#pragma once

#include <vector>

#include "arrival/layout.h"
#include "arrival/post.h"
#include "clock/pause_detector.h"
#include "record/path_summary.h"

namespace lastin {

// On the sender.
void answer_pause_question(const PauseDetector& pauses, Post& post, ByteReader& question);

// On a barrier's root, for one record at a time.
class SenderCheck {
 public:
  SenderCheck(BarrierId barrier, const Layout& layout, const PauseDetector& pauses, Post& post)
      : barrier_(barrier), layout_(layout), pauses_(pauses), post_(post) {}

  // Puts each of the record's causes that is a message between hosts down to its link, and asks
  // about the long ones. `way_up` is what the last arrival met just before `triggered`.
  void ask(Record& record, const Stalls& way_up, LocalTime triggered);
  // Takes an answer, after its barrier's id, and charges a sender that was paused.
  void on_answer(Record& record, ByteReader& in);
  [[nodiscard]] bool awaits_answers() const { return unanswered_ > 0; }

 private:
  void ask_node(NodeId node, const Interval& time, Generation generation, std::size_t index,
                bool witness);

  BarrierId barrier_;
  const Layout& layout_;
  const PauseDetector& pauses_;
  Post& post_;
  std::vector<std::size_t>
      unsure_;  // For each cause, the witnesses yet to say that they stood still.
  std::size_t unanswered_ = 0;
};

}  // namespace lastin
