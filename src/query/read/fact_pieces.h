// Reads one of an MPI run's logs of facts.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// If too few collectors answer, it sets `doubt`, unless that is set.
inline void each_fact_piece(const Source& source, std::string_view log, std::string& doubt,
                            const std::function<void(std::string_view)>& take) {
  if (!source.run->mpi) return;
  std::string own_doubt;
  for (const Progress& facts : source.reader->facts(source.run->id).at_least(own_doubt)) {
    if (facts.log.info.name != log) continue;
    source.reader->read(facts.log, Generation{}, facts.end, [&](const Entry& entry) {
      if (entry.kind == EntryKind::totals) take(entry.bytes);
    });
  }
  if (doubt.empty()) doubt = own_doubt;
}

}  // namespace lastin::query
