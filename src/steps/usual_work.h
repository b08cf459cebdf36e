// Tells by its ops whether the generation after a loop holds the last step's work.
//
// It does if the loop has a call at its top and leaves at its bottom. If the loop leaves at that
// call, the same generation holds only what follows the loop, which may take just as long.
#pragma once

#include <deque>
#include <memory>

#include "record/record.h"

namespace lastin {

class UsualWork {
 public:
  enum class Done : std::uint8_t {
    no,
    only_without_messages,  // As a last step may leave out those that only the next would need.
    cannot_tell,
    yes
  };

  // Takes each step's longest generation, which is null if it was not walked.
  void learn(std::shared_ptr<const Record> longest);
  // Only calls inside the work can tell, such as halo exchanges.
  [[nodiscard]] Done in(const Record* generation) const;

 private:
  std::deque<std::shared_ptr<const Record>> latest_;
};

}  // namespace lastin
