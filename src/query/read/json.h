// JSON as the commands and the HTTP API give it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "store/log/summary.h"
#include "store/reader/reader.h"

namespace lastin::query {

using Json = nlohmann::ordered_json;

// One line, without its end. Use this and not Json::dump(), which throws on a name that is not
// UTF-8: here such bytes become U+FFFD, and whatever could steer a terminal is escaped.
std::string dump(const Json& value);

// {kind, node, op, excess_ns, scope}
Json culprit_json(const Culprit& culprit);

// Null for no text.
inline Json text_or_null(std::string_view text) { return text.empty() ? Json() : Json(text); }

// The rows of an answer, which is right as far as it goes.
template <class Item>
struct Listing {
  std::vector<Item> items;
  std::string doubt;  // Empty if the list is surely whole. Otherwise the message for Unsure.
};

// {rows, doubt}
inline Json rows_json(const Listing<Json>& listing) {
  return {{"rows", listing.items}, {"doubt", text_or_null(listing.doubt)}};
}

// A value for a table: a string without its quotes, or a dash for null.
inline std::string text_of(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "-" : dump(value);
}

// The same for a time, with a question mark for null.
std::string time_cell(const Json& time_ns);

}  // namespace lastin::query
