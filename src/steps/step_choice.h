// A reader's own choice of steps: one begins at each call whose path holds the text.
#pragma once

#include <string>

#include "base/node_set.h"

namespace lastin {

struct StepChoice {
  std::string at;
  Generation first{1};
  Generation from{};  // Earlier generations are passed over.
  NodeSet ranks{};    // If there are any, only their calls are searched.
};

}  // namespace lastin
