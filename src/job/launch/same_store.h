// Hosts may mount one store at different paths, so a differing --store alone is no mistake.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "job/rendezvous.h"

namespace lastin {

// On all hosts, once host 0 has made the run's folder, and before any collector starts. If a host
// was `given` another path than host 0, and does not find that folder there, the folder is removed
// and all throw BadInput.
void check_same_store(Parties& hosts, const std::filesystem::path& given, RunId run);

}  // namespace lastin
