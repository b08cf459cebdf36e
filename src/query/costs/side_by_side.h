// Finds the coupled components of a runtime. Time in which several were delayed at once was lost
// only once, and mending one of them alone would gain none of it.
#pragma once

#include <map>
#include <span>

#include "query/read/source.h"

namespace lastin::query {

struct CoupledPlace {
  std::size_t group = 0;
  std::size_t component = 0;  // In that.
};

// Barriers are coupled if they have no member in common, and each one's paths pass through the
// other's. So the members of an ensemble, and a component that only sends, have no place.
std::map<NodeId, CoupledPlace> coupled_places(std::span<const Source> sources,
                                              std::span<const Window> windows);

}  // namespace lastin::query
