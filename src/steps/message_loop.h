// Steps are guessed from the order of the collectives, so too few are counted in a model that makes
// one only every so many steps. Those cannot be told from the sub-steps of a longer step, so the
// answer says that the loop is there.
#pragma once

#include "record/path_shares.h"

namespace lastin {

inline constexpr std::string_view kHoldsMessageLoop =
    "each has several turns of a loop with no collective, which may be the steps";

// How often such a loop turns among the runs of one step. 0 unless it has most of the work.
std::uint64_t message_loop_turns(const PathShares& shares, double least_turns);
// The same for the time between two collectives, by its chain. The collectives of `unseen` barriers
// count as messages, and the ops of `others` are in no such loop.
std::uint64_t message_loop_turns(const Record& record, double least_turns,
                                 const std::function<bool(std::string_view barrier)>& unseen = {},
                                 const NodeSet& others = {});

}  // namespace lastin
