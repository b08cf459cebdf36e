// Changes to the catalogue, and delivery of what a run left undelivered.
#pragma once

#include <functional>

#include "store/log/channel.h"
#include "store/log/job_folder.h"
#include "store/writer/outbox.h"

namespace lastin {

// Gives the facts to the collectors, which pass them on. Returns an empty string once two have
// them, or else, at the limit, what is wrong.
// What `write` holds goes with them. The others too have until the limit to answer, as long as
// they are `awaited`.
std::string publish(Channel& channel, const RunFacts& run, Nanos limit_ns, Write write = {},
                    const std::function<bool(Slot)>& awaited = {});

// Removes the run's records for good. Unless it has a note, that takes
// a second in which neither a writer nor its launcher is heard. Throws BadInput if one is, or
// Unsure.
void delete_run(Channel& channel, const RunInfo& run);

// Whether any of a job's collectors is still there after that long, be it suspended. It takes over
// a second to be sure that one was killed.
bool job_is_alive(const JobFolder& job, Nanos patience_ns);

// As delete_run(), for a run that has collectors of its own. Unless it has a note, this throws
// BadInput if its job is still there after some seconds, and Unsure if nothing shows its end.
void delete_job(const JobFolder& job, const RunInfo& run);

// Returns once all of a spool file's entries are on two collectors, or throws Unsure when the
// collectors have stopped taking them.
Delivery recover(Channel& channel, const Write& spool);

}  // namespace lastin
