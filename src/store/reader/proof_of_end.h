// The one place that decides whether a run may still be alive, for all that cannot be undone.
// A lock, process or connection that cannot be seen proves nothing, nor does an empty file.
// Each call returns only on proof. It throws BadInput if the run is seen to live, and else Unsure.
#pragma once

#include "store/log/channel.h"
#include "store/log/job_folder.h"

namespace lastin {

// The user's word that a run is gone. It stands in for proof, but not against a sign of life.
enum class Vouched : bool { no, yes };

// Unless the run has its launcher's note, this listens for over a second.
void require_end(Channel& channel, const RunInfo& run, Vouched vouched);
// For a run that has collectors of its own. It may wait some seconds for them to end.
void require_end(const JobFolder& job, const RunInfo& run, Vouched vouched);
// The same, and those collectors have left their files too, which they may do after the note.
void require_idle(const JobFolder& job, const RunInfo& run);

}  // namespace lastin
