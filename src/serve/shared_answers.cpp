#include "serve/shared_answers.h"

#include <algorithm>

namespace lastin::serve {
namespace {

constexpr std::size_t kMostAnswersKept = 256;
// By then all who waited for an answer about a live run have come back for it.
constexpr std::chrono::seconds kLiveAnswerKeptFor{2};

}  // namespace

std::variant<Response, SharedAnswers::Turn, SharedAnswers::Wait> SharedAnswers::ask(
    const std::string& question, Clock::time_point asked_at, State state) {
  const std::lock_guard lock(mutex_);
  if (const auto found = kept_.find(question); found != kept_.end()) {
    Kept& kept = found->second;
    if (kept.began_at >= asked_at || (state && kept.made.state == state)) {
      kept.used_at = Clock::now();
      return kept.made.response;
    }
  }
  std::erase_if(turns_, [](const auto& turn) { return turn.second.expired(); });
  if (turns_.contains(question)) return Wait{};
  const auto held = std::make_shared<bool>();
  turns_[question] = held;
  return Turn([this, question, held](const std::function<Made()>& make) {
    const Clock::time_point began_at = Clock::now();
    const Made made = make();
    keep(question, {made, began_at, Clock::now()});
    return made.response;
  });
}

void SharedAnswers::keep(const std::string& question, Kept kept) {
  const std::lock_guard lock(mutex_);
  turns_.erase(question);
  std::erase_if(kept_, [&](const auto& old) {
    return !old.second.made.state && old.second.used_at + kLiveAnswerKeptFor < kept.used_at;
  });
  kept_.insert_or_assign(question, std::move(kept));
  const auto bytes_of = [](const auto& one) {
    return one.first.size() + one.second.made.response.body.size();
  };
  std::size_t bytes = 0;
  for (const auto& one : kept_) bytes += bytes_of(one);
  while (bytes > most_bytes_ || kept_.size() > kMostAnswersKept) {
    const auto oldest =
        std::ranges::min_element(kept_, {}, [](const auto& one) { return one.second.used_at; });
    bytes -= bytes_of(*oldest);
    kept_.erase(oldest);
  }
}

}  // namespace lastin::serve
