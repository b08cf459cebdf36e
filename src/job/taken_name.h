// The check of a run's name in a job that no launcher of lastin's has started. Programs link none
// of the store's readers, so it goes by what collectors answer and by the folders of other jobs.
#pragma once

#include <string>

#include "job/membership.h"

namespace lastin {

// Throws BadInput if a run has the name. Waits a quarter of a second at most for collectors.
void check_own_name(const std::string& name, const RunSettings& settings, const std::string& key);

}  // namespace lastin
