// A run's components (steps/components.h), from its saved facts.
#pragma once

#include <span>

#include "query/read/source.h"
#include "steps/components.h"

namespace lastin::query {

// One, unless it is a coupled MPI job. Throws Unsure if a log that tells them apart may be missed.
std::vector<Component> components_of(Reader& reader, const RunInfo& run);

// Throws NotFound, which lists the names.
const Component& find_component(std::span<const Component> components, std::string_view name);

// The same for just its ranks.
NodeSet ranks_of_component(Reader& reader, const RunInfo& run, std::string_view name);

// An index into `components`, or their number for a rank that the run does not have.
std::size_t component_with(std::span<const Component> components, NodeId rank);

// The name of the rank's component, or nothing if the run has only one.
std::string_view component_name(std::span<const Component> components, NodeId rank);
// The same for the one that holds all of the source's members.
std::string_view owner_name(std::span<const Component> components, const Source& source);

// A component's own time steps. Throws NotFound.
Source open_component(Reader& reader, std::string_view run, std::string_view name);

}  // namespace lastin::query
