// `export --by rank`: each node's work and waiting in each window of the run's totals.
#pragma once

#include "query/commands/experiment/experiment.h"

namespace lastin::query {

enum class TableFormat : std::uint8_t { csv, json };

// By window and then by node, of the component if one is named, with the columns that docs/cli.md
// lists. Without a range it has the set-up's windows too. Throws NotFound if there are no totals,
// and at the end Unsure if there may be more.
void export_ranks(const Experiment& experiment, Range range, TableFormat format,
                  const std::optional<std::string>& component, const Write& write);
// A single run, as an experiment of one job.
Experiment alone(const Source& source);

}  // namespace lastin::query
