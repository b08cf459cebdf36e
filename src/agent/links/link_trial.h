// Tells which of a few hosts is slow, where the program's messages fit any of them. Another host's
// agent times echoes from each, so it works only if agents share the program's interfaces.
#pragma once

#include <set>

#include "agent/links/link_requests.h"
#include "agent/placement.h"

namespace lastin::agent {

class LinkTrials {
 public:
  // With the agent of the host that stood out, if one did.
  using Done = std::function<void(std::optional<NodeId>)>;

  LinkTrials(LinkRequests& requests, Placement& placement)
      : requests_(requests), placement_(placement), world_(placement.world()) {}

  // Whether those agents' hosts can be told apart so.
  [[nodiscard]] bool can_try(const std::set<NodeId>& suspects) const;
  // `done` is called later.
  void run(const std::set<NodeId>& suspects, Done done);

  // Takes a `trial` or an `echo`.
  void on_request(const LinkRequests::Request& request, ByteReader& in);

 private:
  struct Trial;

  void ask_witness(NodeId witness, const std::set<NodeId>& suspects, Done done);
  void send_echoes(const std::shared_ptr<Trial>& trial);

  LinkRequests& requests_;
  const Placement& placement_;
  const Group& world_;
};

}  // namespace lastin::agent
