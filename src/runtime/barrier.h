// One barrier on one node: it joins the tree's two directions to events and to the recorder.
// It can exist before the program has described it, or without that, to pass triggers on.
#pragma once

#include <map>
#include <optional>

#include "runtime/scheduler.h"
#include "tree/laggards.h"

namespace lastin {

class BarrierState final : Combiner::Listener {
 public:
  // How far an op may arrive ahead of the barrier before it is slowed down.
  static constexpr std::uint64_t kMaxAhead = 4'096;

  BarrierState(BarrierId id, Core& core, Scheduler& scheduler);

  // Misuse throws std::invalid_argument.
  void describe(std::string_view name, BarrierShape shape);
  void arrive(Generation generation, std::span<const double> values, const EventPtr& after);
  EventPtr triggered(Generation generation);
  // Throws std::out_of_range unless it has triggered and is still kept.
  [[nodiscard]] Outcome outcome(Generation generation) const;

  // Takes a message from after its barrier id.
  void on_message(MessageType type, const Envelope& envelope, ByteReader& in);
  void on_tick();

 private:
  struct Arrival;
  struct EarlyMessage {
    MessageType type;
    Envelope envelope;
    std::string bytes;
  };

  EventPtr count(const Arrival& arrival);
  void subscribe(const NodeSet& members);
  void on_member_message(MessageType type, const Envelope& envelope, ByteReader& in);
  void on_complete(Generation generation, const Values& values, Attribution* attribution,
                   LocalTime now) override;
  void on_crowd(Generation generation, const NodeSet& nodes) override;
  void deliver(const Trigger& trigger);
  void review_laggards();
  [[nodiscard]] Generation open() const;

  BarrierId id_;
  Core& core_;
  Scheduler& scheduler_;
  std::optional<WaitJudge> judge_;
  Relay relay_;
  bool subscribed_ = false;
  std::map<Generation, EventPtr> awaited_;
  ByteWriter outcome_;

  std::string name_;
  std::optional<BarrierShape> shape_;
  std::uint64_t fingerprint_ = 0;
  std::vector<EarlyMessage> early_;
  // On members.
  std::optional<Combiner> combiner_;
  std::optional<Laggards> laggards_;
  int quiet_ticks_ = 0;
  // At the root, with profiling on.
  Recorder* recorder_ = nullptr;
  bool reported_waiting_ = false;
};

}  // namespace lastin
