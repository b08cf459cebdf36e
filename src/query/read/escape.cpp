#include "query/read/escape.h"

#include <utf8.h>

#include <algorithm>
#include <cstdint>

namespace lastin::query {
namespace {

bool steers(std::uint32_t code) {
  const bool control = code < 0x20 || (code >= 0x7f && code < 0xa0);
  const bool line_or_direction =
      (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return control || line_or_direction;
}

// Nearly all names are made of these.
bool plain(char c) { return c >= 0x20 && c < 0x7f && c != '"' && c != '\\'; }

// Calls before(c) ahead of each quote and backslash.
template <class Before>
void append_printable(fmt::memory_buffer& out, std::string_view text, Before before) {
  while (!text.empty()) {
    std::size_t used = 1;
    if (plain(text[0])) {
      while (used < text.size() && plain(text[used])) ++used;
      append(out, text.substr(0, used));
    } else if (text[0] == '"' || text[0] == '\\') {
      before(text[0]);
      out.push_back(text[0]);
    } else if (const auto next = text.substr(0, 4);
               utf8::find_invalid(next.begin(), next.end()) == next.begin()) {
      append(out, "\uFFFD");
    } else {
      const char* end = next.data();
      const std::uint32_t code = utf8::unchecked::next(end);
      used = static_cast<std::size_t>(end - next.data());
      if (steers(code)) {
        fmt::format_to(fmt::appender(out), "\\u{:04x}", code);
      } else {
        append(out, next.substr(0, used));
      }
    }
    text.remove_prefix(used);
  }
}

}  // namespace

std::string printable(std::string_view text) {
  fmt::memory_buffer out;
  append_printable(out, text, [](char) {});
  return fmt::to_string(out);
}

void append_json_text(fmt::memory_buffer& out, std::string_view text) {
  append(out, "\"");
  append_printable(out, text, [&](char) { append(out, "\\"); });
  append(out, "\"");
}

void append_csv_text(fmt::memory_buffer& out, std::string_view text) {
  // Some spreadsheets split at semicolons, and some skip spaces before they look for a formula.
  const bool quoted =
      std::ranges::any_of(text, [](char c) { return c == ',' || c == '"' || c == ';'; });
  const auto starts_formula = [&](std::size_t from) {
    const std::size_t at = text.find_first_not_of(" \"", from);
    return at != text.npos && std::string_view("=+-@").find(text[at]) != text.npos;
  };
  if (quoted) out.push_back('"');
  for (std::size_t from = 0; from < text.size();) {
    const std::size_t end = std::min(text.find(';', from), text.size() - 1) + 1;
    if (starts_formula(from)) out.push_back('\'');
    append_printable(out, text.substr(from, end - from), [&](char c) {
      if (c == '"') out.push_back('"');
    });
    from = end;
  }
  if (quoted) out.push_back('"');
}

}  // namespace lastin::query
