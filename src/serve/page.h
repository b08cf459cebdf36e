// The files of the viewer's page, which the build makes from web/ and puts into the program.
#pragma once

#include <optional>

#include "serve/message.h"

namespace lastin::serve {

Response page();

// For a browser that was sent to a wrong path: a link to the page, with the token that it gave.
Response no_such_page(const Request& request);

// For a file that must hold them itself.
std::string_view page_script();
std::string_view page_style();

// The page's script or style sheet, if that is what is asked for. They hold no data of any run.
std::optional<Response> page_part(const Request& request);

}  // namespace lastin::serve
