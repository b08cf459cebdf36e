// A generation in words.
#pragma once

#include "query/commands/why/generation.h"
#include "query/read/json.h"

namespace lastin::query {

// Whole sentences, with users' names as they are: make them safe for where they are shown.
struct Explanation {
  std::string headline;            // How long it took, or why it is dropped or pending.
  std::string last;                // Who was last; a tie or transit is explained.
  std::string cause;               // What took unusually long, and how that reached the barrier.
  std::vector<std::string> notes;  // On the first chain.
};

Explanation explain(const Source& source, const Answer& answer);

// How a chain ends, if it is folded or goes on in another record.
std::vector<std::string> notes_on(const Chain& chain);

// The links of record.chains[chain] that are worth showing, ascending: all of a short chain, and of
// a long one its two ends, the cause with its neighbours, and those with the most excess.
std::vector<std::size_t> links_to_show(const Record& record, std::size_t chain);

// {headline, last, cause, notes: [text], shown: [[link index] for each chain], record (as
// why_json)}. `last` and `cause` are empty unless the generation is saved.
Json explain_json(const Source& source, const Answer& answer);

// Nothing after `folded`, where the next link is not the one that released it.
Nanos wait_before(const Link& link);

// As why(). Meanwhile it works out the early steps, which explain() then finds ready.
Answer why_to_explain(const Source& source, Generation generation);

}  // namespace lastin::query
