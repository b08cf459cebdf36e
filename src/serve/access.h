// Who may read the viewer.
//
// Whoever presents the token. On loopback the user who started it need not: that user's programs
// are answered, but not the web sites that are open in that user's browser.
#pragma once

#include <string>
#include <string_view>

#include "serve/message.h"

namespace lastin::serve {

// Whether HOST or HOST:PORT surely means this machine alone. No name is looked up, because a web
// site can make its own name resolve to 127.0.0.1.
bool is_loopback(std::string_view address);

struct Access {
  std::string token;
  bool owner_needs_token = true;
};

// Throws HttpError unless the request may be answered.
void check_access(const Request& request, const Access& access);

}  // namespace lastin::serve
