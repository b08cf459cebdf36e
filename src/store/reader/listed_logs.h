// Finds how far all of a run's logs are final, with as few requests for thousands as for a dozen.
#pragma once

#include "store/reader/catalogue.h"

namespace lastin {

// As survey() of each wanted log in the catalogue of one run.
std::vector<Progress> survey_listed(Channel& channel, const Catalogue& catalogue,
                                    bool (Log::*wanted)() const);

}  // namespace lastin
