// One barrier on one node: it joins the tree's two directions to each other and to the recorder.
// It can exist before the program has described it, or without that, to pass triggers on.
// A subclass says what a trigger releases.
#pragma once

#include <optional>

#include "arrival/combiner.h"
#include "arrival/missing_arrivals.h"
#include "job/core.h"

namespace lastin {

// A clock is read only after an op has returned, which on cold caches takes up to this long.
inline constexpr Nanos kReturnNs = 3 * kMicro;

class BarrierEndpoint : Combiner::Listener {
 public:
  // Arrivals and triggers go by `post`, which may be the core's mesh.
  BarrierEndpoint(BarrierId id, Core& core, Post& post);

  // Misuse throws std::invalid_argument.
  void describe(std::string_view name, BarrierShape shape);
  // Throws std::out_of_range unless it has triggered and is still kept.
  [[nodiscard]] BarrierOutcome outcome(Generation generation) const;

  // Takes a message from after its barrier id.
  void on_message(MessageType type, const Envelope& envelope, ByteReader& in);
  void on_tick();

 protected:
  virtual void on_trigger(const Trigger& trigger) = 0;

  // Throws std::invalid_argument unless this node may arrive there with that many values.
  void check_arrival(Generation generation, std::size_t values) const;
  // `end` is that of a local op, which may have come up to `doubt_ns` sooner. False if this node
  // has already made all its arrivals there.
  bool count(Generation generation, const Values& values, const Origin& end, EventId precondition,
             Nanos doubt_ns);
  // Has a node that is no member sent the triggers.
  void subscribe(const NodeSet& members);

  // The oldest generation that has not triggered here.
  [[nodiscard]] Generation open() const;
  [[nodiscard]] std::optional<Generation> furthest_arrival() const { return furthest_arrival_; }
  [[nodiscard]] BarrierId id() const { return id_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] const BarrierShape& shape() const { return *shape_; }
  Core& core() { return core_; }
  Relay& relay() { return relay_; }
  // Null unless this node is a member.
  Combiner* combiner() { return combiner_ ? &*combiner_ : nullptr; }
  [[nodiscard]] const Combiner* combiner() const { return combiner_ ? &*combiner_ : nullptr; }

 private:
  struct EarlyMessage {
    MessageType type;
    Envelope envelope;
    std::string bytes;
  };

  // The generation whose last part came last, of those that have triggered.
  struct Completion {
    LocalTime at{std::numeric_limits<Nanos>::min()};
    LocalTime ready;
    Descent descent;
  };

  void announce_root();
  void on_member_message(MessageType type, const Envelope& envelope, ByteReader& in);
  void on_complete(Generation generation, const Values& values, Attribution* attribution,
                   LocalTime now) final;
  void on_tie_overflow(Generation generation, const NodeSet& nodes) final;
  Descent descent_of(Generation generation, const Attribution& attribution, LocalTime now);
  void deliver(const Trigger& trigger);
  void announce_start();
  void review_duty();
  void report_missing();

  BarrierId id_;
  Core& core_;
  Post& post_;
  std::optional<WaitJudge> judge_;
  Relay relay_;
  bool subscribed_ = false;
  bool on_duty_ = false;
  ByteWriter outcome_;

  std::string name_;
  std::optional<BarrierShape> shape_;
  std::uint64_t fingerprint_ = 0;
  std::vector<EarlyMessage> early_;
  // On members.
  std::optional<Combiner> combiner_;
  std::optional<MissingArrivals> missing_;
  std::optional<Generation> furthest_arrival_;
  int quiet_ticks_ = 0;
  // At the root, with profiling on.
  Recorder* recorder_ = nullptr;
  Completion completion_;
  bool reported_waiting_ = false;
  bool start_announced_ = false;
};

}  // namespace lastin
