// Whether a call was held up by a slow link, and whose. It judges plain data.
//
// The call is compared with the same call between other hosts at that time, and with its own past.
// Either counts only for a like load, so a large or a strided message is no slow link.
#pragma once

#include <map>
#include <set>
#include <span>

#include "agent/links/message_log.h"
#include "record/record.h"

namespace lastin::agent {

// Nothing unless every end is known. There is one for each of the call's messages.
std::optional<Transfer> join_ends(const NearEnd& call, std::span<const std::optional<FarEnd>> ends,
                                  const Placement& placement);

// What a call's messages take between healthy hosts.
struct UsualFlight {
  Nanos flight_ns = 0;
  Load load;

  // Nothing for a load that is too much larger to say.
  [[nodiscard]] std::optional<Nanos> scaled_to(const Load& other) const;
};

// Up to this, a transfer is not slow.
constexpr Nanos link_limit_ns(Nanos usual_ns) {
  return std::max(4 * usual_ns, usual_ns + kLeastLinkDelayNs);
}

struct SlowLink {
  enum class End : std::uint8_t { either, waiter, peer };

  NodeId peer{};
  bool inbound = false;
  End at_fault = End::either;
  Nanos usual_ns = 0;

  // For the waiter's link of a chain.
  [[nodiscard]] Cause cause_at(const Link& call) const;
};

struct LinkEvidence {
  NodeId waiter{};
  Transfer subject;
  std::map<NodeId, SeriesAnswer> hosts;   // By agent.
  std::optional<UsualFlight> remembered;  // From an earlier verdict on that call.
  std::optional<NodeId> lately_slow;      // The agent of a host that one has just blamed.
};

struct LinkVerdict {
  enum class Speed : std::uint8_t { unsure, usual, slow };

  std::optional<UsualFlight> usual;
  Speed speed = Speed::unsure;
  std::set<NodeId> suspects;     // The agents of the hosts that may be at fault.
  std::optional<SlowLink> link;  // Unless it may have been any of several.
};

LinkVerdict judge_link(const LinkEvidence& evidence, const Placement& placement);

}  // namespace lastin::agent
