// What the other nodes that do a late node's work say of it. Each was late, was on time, or gives
// no evidence. A node that did not do that work then is no peer, and has no vote.
#pragma once

#include <optional>
#include <vector>

#include "blame/log_histogram.h"

namespace lastin {

class PeerVote {
 public:
  static PeerVote on_time() { return PeerVote(0); }
  // On time unless that is positive.
  static PeerVote lost(Nanos excess_ns) { return PeerVote(excess_ns); }
  // It was not heard, has forgotten, or has yet to finish.
  static PeerVote no_evidence() { return PeerVote(std::nullopt); }

 private:
  friend class PeerVotes;

  explicit PeerVote(std::optional<Nanos> excess_ns) : excess_ns_(excess_ns) {}

  std::optional<Nanos> excess_ns_;
};

// What the peers lost. All zeros if there are none.
struct PeerExcess {
  // These two are the least that the evidence allows.
  Nanos median_ns = 0;
  Nanos quartile_ns = 0;  // With the late node, three quarters lost at least this.
  Nanos spread_ns = 0;    // Of the quicker half, so that slow peers cannot hide each other.
  Nanos off_core_ns = 0;  // Of common_ns(): how much less it is without the cores that they lost.
  Nanos doubt_ns = 0;     // How much more would be common if all that gave no evidence were late.

  // Of peers that all gave evidence, in any order. One that lost nothing counts too.
  static PeerExcess of(std::vector<Nanos> excess_ns);

  // The median, as far as three quarters of the nodes lost half of it.
  [[nodiscard]] Nanos common_ns() const;
};

class PeerVotes {
 public:
  void add(PeerVote vote, std::uint64_t peers = 1);
  void add(const PeerVotes& others);

  [[nodiscard]] std::uint64_t size() const { return on_time_ + late() + without_evidence_; }
  [[nodiscard]] std::uint64_t late() const { return late_ ? late_->runs() : 0; }
  [[nodiscard]] std::uint64_t without_evidence() const { return without_evidence_; }
  [[nodiscard]] PeerExcess excess() const;

  void encode(ByteWriter& out) const;
  static PeerVotes decode(ByteReader& in);

 private:
  std::uint64_t on_time_ = 0;
  std::uint64_t without_evidence_ = 0;
  std::optional<LogHistogram> late_;  // Most have none, and it is large.
};

}  // namespace lastin
