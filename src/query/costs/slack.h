// What quickening one component of a coupled job can gain, before another sets the pace.
#pragma once

#include <span>
#include <vector>

namespace lastin::query {

// One component's part in a period. What is left of the period lies outside its loop.
struct ComponentLoad {
  double own_ns = 0;   // What its loop would take if it never waited for another component.
  double work_ns = 0;  // The part of that which is not spent in its own messages.
  std::vector<double> waits_ns;  // For each component, how long that kept all of this one waiting.
  bool serves =
      false;  // It has no loop of its own, so it works only once others have sent it data.
  bool has_head_start = false;  // See head_start.h. Two that have one do not run in sequence.
};

// For each component: by how much the period would shrink if its work took no time.
std::vector<double> component_gains_ns(std::span<const ComponentLoad> loads, double elapsed_ns);

// What is left of a gain inside `model`, beside a server that was idle for `lead_in_ns` until its
// first data came. That wait is no slack: it only shrinks as the model does.
double gain_beside_server_ns(double gain_ns, const ComponentLoad& model,
                             const ComponentLoad& server, double lead_in_ns, double elapsed_ns);

}  // namespace lastin::query
