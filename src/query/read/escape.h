// Keeps users' text as text. Everywhere, bytes that are not UTF-8 become U+FFFD, and characters
// that could steer a terminal or break a line are spelled out, as in \u001b.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace lastin::query {

std::string printable(std::string_view text);

// With its quotes.
void append_json_text(fmt::memory_buffer& out, std::string_view text);

// What a spreadsheet would take for a formula gets an apostrophe in front.
void append_csv_text(fmt::memory_buffer& out, std::string_view text);

// Inlined, the copy of a literal takes a few moves. fmt's own appends are calls.
[[gnu::always_inline]] inline void append(fmt::memory_buffer& out, std::string_view text) {
  const std::size_t size = out.size();
  out.resize(size + text.size());
  text.copy(out.data() + size, text.size());
}

// An integer or an id.
template <class Number>
void append_number(fmt::memory_buffer& out, Number value) {
  if constexpr (std::is_enum_v<Number>) {
    append_number(out, static_cast<std::underlying_type_t<Number>>(value));
  } else {
    const fmt::format_int digits(value);
    append(out, {digits.data(), digits.size()});
  }
}

}  // namespace lastin::query
