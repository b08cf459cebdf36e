// Who may read the viewer.
//
// With a token, whoever presents it. Without one, which only a loopback address allows, any program
// on this machine, but no web site that is open in a browser here.
#pragma once

#include <string>
#include <string_view>

#include "serve/http.h"

namespace lastin::serve {

// Whether HOST or HOST:PORT surely means this machine alone. No name is looked up, because a web
// site can make its own name resolve to 127.0.0.1.
bool is_loopback(std::string_view address);

// Throws HttpError unless the request may be answered. An empty `token` means that none is in use.
void check_access(const Request& request, std::string_view token);

}  // namespace lastin::serve
