#include "query/read/json.h"

#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::query {

// What printable() spells out can stand only inside strings, where \u is JSON's own escape.
std::string dump(const Json& value) {
  return printable(value.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json culprit_json(const Culprit& culprit) {
  return {{"kind", word(culprit.kind)},
          {"node", culprit.node},
          {"op", culprit.op.name()},
          {"excess_ns", culprit.excess_ns},
          {"scope", word(culprit.scope)}};
}

std::string time_cell(const Json& time_ns) { return time_ns.is_null() ? "?" : time_text(time_ns); }

}  // namespace lastin::query
