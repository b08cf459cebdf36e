// The post of a node whose application has its own transport. Messages on the application's path
// become records for it to carry, and the rest go by lastin's own connections.
#pragma once

#include <optional>
#include <stdexcept>

#include "clock/pause_detector.h"
#include "lastin/lastin.h"
#include "net/mesh.h"
#include "probe/capi/root_clock.h"

namespace lastin {

// What a call gives for a record once profiling is over. It may overtake the news of that, and an
// empty one would be taken for the mistake of a caller.
inline constexpr std::string_view kFailedRecord = "failed";

// Thrown for that record.
struct FailedElsewhere : std::runtime_error {
  FailedElsewhere() : std::runtime_error("profiling has ended on the node that made this record") {}
};

class Piggyback final : public Post {
 public:
  struct Parcel {
    Envelope envelope;
    ByteReader body;  // From after the message's type.
  };

  Piggyback(Mesh& mesh, std::uint32_t nodes, const PauseDetector& pauses, ClockId clock,
            const RootClock& root_clock)
      : mesh_(mesh), nodes_(nodes), pauses_(pauses), clock_(clock), root_clock_(root_clock) {}

  [[nodiscard]] NodeId self() const override { return mesh_.self(); }
  [[nodiscard]] LocalTime now() override { return mesh_.now(); }
  void send(NodeId to, std::string_view message) override;
  void route(NodeId to, std::string_view message) override { mesh_.route(to, message); }
  [[nodiscard]] bool streams() const override { return false; }

  // The latest mail, arrival or trigger that was sent. `record` may be null.
  void collect(lastin_record* record) const;
  // Throws Malformed if the record is damaged, and std::invalid_argument if it is empty or holds
  // another type of message. The parcel points into it.
  Parcel open(std::string_view record, MessageType type, std::optional<LocalTime> received);

 private:
  Mesh& mesh_;
  std::uint32_t nodes_;
  const PauseDetector& pauses_;
  ClockId clock_;
  const RootClock& root_clock_;
  Bracket one_clock_ = Bracket::of_one_clock();
  ByteWriter record_;
};

}  // namespace lastin
