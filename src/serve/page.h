// The files of the viewer's page, which the build makes from web/ and puts into the program.
#pragma once

#include <optional>

#include "serve/http.h"

namespace lastin::serve {

Response page();

// The page's script or style sheet, if that is what is asked for. They hold no data of any run.
std::optional<Response> page_part(const Request& request);

}  // namespace lastin::serve
