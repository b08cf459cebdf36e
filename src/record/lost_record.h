// In a pipeline, a record's chains go on in earlier records. This ends those whose record is lost.
#pragma once

#include "record/record.h"

namespace lastin {

// Folds each chain that would go on in a generation before `lost_before`. It and any that is folded
// already then list their `older` links. No chain has those afterwards.
void end_chains_before(Generation lost_before, Record& record);

}  // namespace lastin
