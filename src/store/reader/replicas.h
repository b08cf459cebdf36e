// A reader's dealings with the three replicas of one log.
#pragma once

#include "store/reader/poll.h"
#include "store/reader/quorum.h"

namespace lastin {

// Finds how far the log is final, having what only one replica holds copied to a second. With
// `wanted`, it stops as soon as that generation is known to be final or pending, and the result
// is in doubt only if it is neither.
Progress survey(Channel& channel, const Log& log, std::optional<Generation> wanted = {});

// Of a log that is in doubt. Empty unless that is only about entries which one disk alone has.
std::string lone_entries_doubt(const Quorum& quorum);

// Some entries, at least the one that holds `from`, from whichever replica has them undamaged.
// Throws Unsure if none has.
std::vector<Entry> fetch(Channel& channel, const Log& log, Generation from, Generation end);

// What any replica that answers has beside a log of totals, in order and each only once.
std::vector<InterimPiece> fetch_interim(Channel& channel, const Log& log);

// A reply about some of the blocks, or nothing if no replica answers.
std::optional<Reply> fetch(Channel& channel, const Log& log, const Summaries& wanted);

}  // namespace lastin
