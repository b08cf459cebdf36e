// Which labels count as one op, wherever runs are summed.
#pragma once

#include <string_view>

#include "record/record.h"

namespace lastin {

inline constexpr std::string_view kOwnThreadOp = "(main)";

// The places of the program's own thread have a label each, and are one op.
inline bool same_op(const Label& a, const Label& b) {
  return a == b || (a.name() == kOwnThreadOp && b.name() == kOwnThreadOp);
}

}  // namespace lastin
