// Changes to the catalogue, and delivery of what a run left undelivered.
#pragma once

#include <functional>

#include "store/reader/proof_of_end.h"
#include "store/writer/outbox.h"

namespace lastin {

// Gives the facts to the collectors, which pass them on. Returns an empty string once two have
// them, or else, at the limit, what is wrong.
// What `write` holds goes with them. The others too have until the limit to answer, as long as
// they are `awaited`.
std::string publish(Channel& channel, const RunFacts& run, Nanos limit_ns, Write write = {},
                    const std::function<bool(Slot)>& awaited = {});

// These remove a run's records for good, or throw as require_end() does.
void delete_run(Channel& channel, const RunInfo& run, Vouched vouched = Vouched::no);
void delete_job(const JobFolder& job, const RunInfo& run, Vouched vouched = Vouched::no);

// Returns once all of a spool file's entries are on two collectors, or throws Unsure when the
// collectors have stopped taking them.
Delivery recover(Channel& channel, const Write& spool);

}  // namespace lastin
