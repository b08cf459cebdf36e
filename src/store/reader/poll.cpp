#include "store/reader/poll.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

constexpr Nanos kAskAgain = 25 * kMilli;
// The longest that a poll sleeps at once.
constexpr Nanos kTick = 10 * kMilli;
constexpr Nanos kGivenUpFor = kSecond;
// By then the command is in doubt, and has only a partial answer to gain.
constexpr Nanos kWaitWithTwoAway = 200 * kMilli;

}  // namespace

Poll::Poll(Channel& channel, Request request, std::span<const Slot> slots, Nanos stagger_ns)
    : channel_(channel), request_(std::move(request)), stepped_at_(channel.now()) {
  LocalTime due = channel.now();
  for (const Slot slot : slots) {
    if (raw(slot) >= channel.slots()) throw Malformed("a log lives on a collector past the last");
    voters_.push_back({.slot = slot, .tried = channel.busy(slot), .due = due});
    due = due + stagger_ns;
  }
}

bool Poll::all_tried() const { return std::ranges::all_of(voters_, &Voter::tried); }

void Poll::ask_aside(Slot slot, Request request, Done done) {
  std::ranges::find(voters_, slot, &Voter::slot)
      ->side_requests.emplace_back(std::move(request), std::move(done));
}

bool Poll::held_up() const {
  return std::ranges::any_of(voters_, [&](const Voter& voter) {
    return !voter.side_requests.empty() && channel_.busy(voter.slot);
  });
}

void Poll::take(Voter& voter, Outcome outcome) {
  const bool catching_up = outcome.reply && !outcome.reply->state.caught_up;
  if (catching_up) outcome.reply.reset();
  if (std::exchange(voter.asked_aside, false)) {
    const Done done = std::move(voter.side_requests.front().second);
    voter.side_requests.pop_front();
    return done(std::move(outcome.reply));
  }
  if (!std::exchange(voter.asked, false)) return;  // It answers an older question.
  voter.tried = voter.settled = true;
  voter.timed_out = !outcome.reply && !catching_up && channel_.now() - voter.due >= kShortWait;
  voter.due = channel_.now() + kAskAgain;
  voter.refused = outcome.refused;
  voter.catching_up = catching_up;
  voter.error = catching_up ? "still catching up" : outcome.error;
  if (outcome.reply) voter.reply = std::move(outcome.reply);
}

void Poll::step(LocalTime deadline) {
  deadline = std::min(deadline, channel_.now() + kTick);
  bool earlier_tried = true;
  for (Voter& voter : voters_) {
    const bool its_turn = earlier_tried && !voter.tried;
    earlier_tried = earlier_tried && voter.tried;
    if (channel_.busy(voter.slot)) continue;
    if (!voter.side_requests.empty()) {
      channel_.send(voter.slot, voter.side_requests.front().first);
      voter.asked_aside = true;
    } else if (its_turn || channel_.now() >= voter.due) {
      channel_.send(voter.slot, request_);
      channel_.silent_since.try_emplace(voter.slot, channel_.now());
      voter.asked = true;
      voter.due = channel_.now();
    } else {
      deadline = std::min(deadline, voter.due);
    }
  }
  std::vector<Outcome> outcomes = channel_.wait(deadline);
  const LocalTime before = std::exchange(stepped_at_, channel_.now());
  waited_ns_ += std::min(stepped_at_ - before, 10 * kTick);
  for (Outcome& outcome : outcomes) {
    if (outcome.reply) channel_.silent_since.erase(outcome.slot);
    if (outcome.reply && outcome.reply->state.caught_up) channel_.given_up_at.erase(outcome.slot);
    const auto voter = std::ranges::find(voters_, outcome.slot, &Voter::slot);
    if (voter != voters_.end()) take(*voter, std::move(outcome));
  }
  // The last may be down.
  const auto refusals = std::ranges::count(voters_, true, &Voter::refused);
  if (refusals >=
          std::max(std::ssize(voters_) - 1, std::min<std::ptrdiff_t>(std::ssize(voters_), 2)) &&
      refusals > 0) {
    const Voter& voter = *std::ranges::find(voters_, true, &Voter::refused);
    throw BadInput(fmt::format("collector {}: {}", channel_.name(voter.slot), voter.error));
  }
}

bool Poll::given_up(Slot slot) const {
  const auto at = channel_.given_up_at.find(slot);
  return at != channel_.given_up_at.end() && channel_.now() - at->second < kGivenUpFor;
}

void Poll::give_up() {
  for (const Voter& voter : voters_) {
    const bool mute = channel_.busy(voter.slot) && channel_.now() - voter.due >= kWaitWithTwoAway;
    if (!voter.reply || mute) channel_.given_up_at[voter.slot] = channel_.now();
  }
}

Nanos Poll::timeout_ns(Nanos wait_ns) const {
  const auto away = [&](const auto& entry) { return given_up(entry.first); };
  return std::ranges::count_if(channel_.given_up_at, away) < 2
             ? wait_ns
             : std::min(wait_ns, kWaitWithTwoAway);
}

Nanos Poll::worth_waiting_ns() const {
  const auto replies = std::ranges::count_if(voters_, [](auto& v) { return v.reply.has_value(); });
  std::optional<Nanos> for_those_given_up;
  for (const Voter& voter : voters_) {
    if (given_up(voter.slot)) {
      for_those_given_up = std::max(for_those_given_up.value_or(0), voter.tried ? 0 : kAskAgain);
    } else if (voter.catching_up || !voter.settled || (voter.timed_out && replies < 2)) {
      // If hardly anyone has answered in time, it may be this machine that is slow.
      return kLongWait;
    }
  }
  return for_those_given_up.value_or(kShortWait);
}

bool Poll::until(const Enough& enough) {
  for (Nanos waited_ns = 0; !enough();) {
    // Always one step: a collector that was given up may have answered since.
    if (waited_ns > timeout_ns(worth_waiting_ns())) {
      give_up();
      return false;
    }
    const Nanos before_ns = waited_ns_;
    step(LocalTime::never());
    const auto arriving = [&](const Voter& v) { return !v.settled && channel_.receiving(v.slot); };
    if (std::ranges::any_of(voters_, arriving)) continue;
    waited_ns += waited_ns_ - before_ns;
  }
  return true;
}

bool Poll::within(Nanos limit_ns, const Enough& enough) {
  for (const Nanos most_ns = waited_ns_ + limit_ns; !enough();) {
    if (waited_ns_ >= most_ns) return false;
    step(channel_.now() + (most_ns - waited_ns_));
  }
  return true;
}

void Poll::hear_from(const std::function<bool(Slot)>& awaited, Nanos limit_ns) {
  const auto owes = [&](const Voter& voter) { return !voter.reply && awaited(voter.slot); };
  within(limit_ns, [&] { return std::ranges::none_of(voters(), owes); });
}

void Poll::hear_all(Nanos limit_ns) {
  const auto done = [&](const Voter& voter) {
    const auto silent = channel_.silent_since.find(voter.slot);
    return voter.settled || given_up(voter.slot) ||
           (silent != channel_.silent_since.end() && channel_.now() - silent->second >= limit_ns);
  };
  within(limit_ns, [&] { return std::ranges::all_of(voters_, done); });
}

bool Poll::hear_most(Nanos limit_ns) {
  const auto mute = [](const Voter& voter) { return !voter.reply; };
  const auto done = [&](const Voter& voter) { return voter.settled || given_up(voter.slot); };
  const auto heard = [&] { return std::ranges::count_if(voters_, mute) <= 1; };
  within(timeout_ns(limit_ns), [&] { return std::ranges::all_of(voters_, done) || heard(); });
  if (!heard()) give_up();
  return heard();
}

std::string Poll::doubt(std::string_view subject) const {
  std::vector<std::string> troubles;
  for (const Voter& voter : voters_) {
    const std::string trouble = !voter.reply                    ? voter.error
                                : !voter.reply->problem.empty() ? voter.reply->problem
                                : voter.reply->shows_damage()   ? "its copy is damaged"
                                : !voter.reply->state.sure_of_all()
                                    ? "has not heard from all the others since it started"
                                    : "";
    if (!trouble.empty()) {
      troubles.push_back(fmt::format("{}: {}", channel_.name(voter.slot), trouble));
    }
  }
  if (troubles.empty()) troubles.emplace_back("no two of them hold it");
  return fmt::format(
      "too few collectors answer to be sure of {} ({}); bring them back and ask again", subject,
      fmt::join(troubles, "; "));
}

}  // namespace lastin
