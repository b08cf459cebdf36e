#include "serve/page.h"

// C++20 has no #embed, so the assembler includes the files, each as a C string.
asm(R"(
  .macro embed name, file
  .pushsection .rodata
  \name: .incbin "\file"
  .byte 0
  .popsection
  .endm
  embed lastin_page_html, index.html
  embed lastin_page_script, app.js
  embed lastin_page_style, app.css
)");
extern "C" const char lastin_page_html[], lastin_page_script[], lastin_page_style[];  // NOLINT

namespace lastin::serve {

Response page() { return {.type = "text/html", .body = lastin_page_html}; }

std::string_view page_script() { return lastin_page_script; }
std::string_view page_style() { return lastin_page_style; }

Response no_such_page(const Request& request) {
  const auto token = request.query.find("token");
  const std::string link =
      token == request.query.end() ? "/" : "/?token=" + url_encode(token->second);
  return {.status = 404,
          .type = "text/html",
          .body =
              "<!doctype html><title>lastin</title><link rel=stylesheet href=/app.css><main>"
              "<p class=problem role=alert>There is no such page. <a href='" +
              link + "'>Open the viewer</a>"};
}

std::optional<Response> page_part(const Request& request) {
  if (request.path.size() != 1) return std::nullopt;
  if (request.path[0] == "app.js") {
    return Response{.type = "text/javascript", .body = lastin_page_script};
  }
  if (request.path[0] == "app.css") return Response{.type = "text/css", .body = lastin_page_style};
  return std::nullopt;
}

}  // namespace lastin::serve
