#include "agent/walk/walk_pace.h"

#include <utility>

#include "timeline/format.h"

namespace lastin::agent {
namespace {

// Up to this, a ring lasts for two periods.
constexpr std::uint64_t kMostEntriesInATurn =
    decltype(timeline::Lane::entries)::kSize / (2 * WalkPace::kPeriodNs / kBeatNs);
// With the wait to begin, that is as long as a walk may ask freely.
constexpr Nanos kLongestPromptAskingNs = 2 * kBeatNs;
constexpr Nanos kBetweenWordsOfHasteNs = kSecond;
constexpr Nanos kHasteNs = 3 * kBetweenWordsOfHasteNs;
// So many fill their datagrams already, and more would only make a long pause.
constexpr std::size_t kEnoughWalks = 256;
// One turn's rows reach a root in several messages.
constexpr Nanos kOpenForWalksNs = kBeatNs / 2;

}  // namespace

bool WalkPace::is_dense(std::uint64_t entries) {
  return entries - std::exchange(entries_, entries) > kMostEntriesInATurn;
}

bool WalkPace::hasten(RunTime now) {
  prompt_until_ = now + kHasteNs;
  if (now < word_due_) return false;
  word_due_ = now + kBetweenWordsOfHasteNs;
  return true;
}

void WalkPace::on_walked(RunTime now, Nanos asking_ns) {
  if (asking_ns > kLongestPromptAskingNs) prompt_until_ = now + kHasteNs;
}

bool WalkPace::begins(RunTime now, std::size_t walks) {
  if (walks == 0) return false;
  if (now >= next_period_) {
    next_period_ = now + (kPeriodNs - now.ns % kPeriodNs);
    open_until_ = now + kOpenForWalksNs;
  }
  return now < open_until_ || now < prompt_until_ || walks >= kEnoughWalks;
}

}  // namespace lastin::agent
