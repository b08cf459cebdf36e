// Lets readers who ask the same share one answer. Any thread may call.
//
// An answer serves those who had asked when the work on it began, so none is older than its
// question. One about a run that has ended serves later readers too, while that run stays the same.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <variant>

#include "serve/message.h"

namespace lastin::serve {

class SharedAnswers {
 public:
  using Clock = std::chrono::steady_clock;
  using State = std::optional<std::uint64_t>;  // As Reader::final_state().
  struct Made {
    Response response;  // Not a stream.
    State state;        // Nothing if it may change.
  };
  // Makes the answer, and passes on what that throws. Others wait for as long as a copy of this
  // lasts and has not been called.
  using Turn = std::function<Response(const std::function<Made()>&)>;
  struct Wait {};  // Another has the turn: ask again soon.

  // The answers that were used longest ago are dropped to keep within `most_bytes`.
  explicit SharedAnswers(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  std::variant<Response, Turn, Wait> ask(const std::string& question, Clock::time_point asked_at,
                                         State state);

 private:
  struct Kept {
    Made made;
    Clock::time_point began_at;
    Clock::time_point used_at;
  };

  void keep(const std::string& question, Kept kept);

  std::size_t most_bytes_;
  std::mutex mutex_;
  std::map<std::string, Kept> kept_;
  std::map<std::string, std::weak_ptr<void>> turns_;
};

}  // namespace lastin::serve
