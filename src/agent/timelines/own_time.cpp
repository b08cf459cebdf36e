#include "agent/timelines/own_time.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

// Waking a process costs its core more than shows on its CPU clock.
constexpr Nanos kSwitchNs = 30 * kMicro;
constexpr double kEnoughOfALoss = 7.0 / 8;
// The least that the scheduler gives a busy program.
constexpr Nanos kShortestSliceNs = 750 * kMicro;
constexpr std::size_t kSpentTurnsKept = 1'024;

Nanos short_of_ns(const Loss& loss, double share = kEnoughOfALoss) {
  return static_cast<Nanos>((share - loss.our_share) * static_cast<double>(loss.lost_ns));
}

double part_of_loss(const Loss& loss, Nanos part_ns) {
  return static_cast<double>(part_ns) / static_cast<double>(std::max<Nanos>(loss.lost_ns, 1));
}

}  // namespace

void OwnTime::add(const LaneHistory& lane, std::span<Loss* const> losses) {
  if (losses.empty()) return;
  losses_.insert(losses_.end(), losses.begin(), losses.end());
  lanes_.emplace_back(&lane, losses.size());
}

void OwnTime::claim() {
  std::vector<Turn> turns;
  if (!losses_.empty()) {
    turns = host_.own_turns(clock_.ticks_at(std::ranges::min(losses_, {}, &Loss::from)->from),
                            clock_.ticks_at(std::ranges::max(losses_, {}, &Loss::to)->to));
  }
  for (Turn& turn : turns) {
    const auto spent = spent_ns_.find({turn.from_ticks, turn.first_core});
    if (spent != spent_ns_.end()) turn.cpu_ns -= std::min(spent->second, turn.cpu_ns);
  }
  const auto moved = std::partition(turns.begin(), turns.end(), [](const Turn& turn) {
    return turn.first_core == turn.last_core;
  });
  const std::span<Turn> whole(turns.begin(), moved);
  // One that ends sooner has fewer losses left to be in.
  std::ranges::sort(whole, {}, &Turn::to_ticks);
  std::span<Loss* const> left = losses_;
  for (const auto& [lane, count] : lanes_) {
    pieces_.clear();
    for (Loss* loss : left.first(count))
      loss->our_share = part_of_loss(*loss, take(*loss, loss->lost_ns, whole));
    give_back_what_is_unsure(*lane, whole);
    left = left.subspan(count);
  }
  make_up_small_rests({moved, turns.end()});
  while (spent_ns_.size() > kSpentTurnsKept) spent_ns_.erase(spent_ns_.begin());
  losses_.clear();
  lanes_.clear();
}

// Each turn's CPU time can have been taken only once.
Nanos OwnTime::take(Loss& loss, Nanos wanted_ns, std::span<Turn> turns) {
  const std::uint64_t from_ticks = clock_.ticks_at(loss.from);
  const std::uint64_t to_ticks = clock_.ticks_at(loss.to);
  Nanos taken_ns = 0;
  for (std::size_t index = 0; index < turns.size(); ++index) {
    Turn& turn = turns[index];
    const bool there = loss.core == timeline::tag_of_core(turn.first_core) ||
                       loss.core == timeline::tag_of_core(turn.last_core);
    const std::uint64_t began = std::max(from_ticks, turn.from_ticks);
    const std::uint64_t ended = std::min(to_ticks, turn.to_ticks);
    if (!there || began >= ended) continue;
    const Nanos overlap_ns = clock_.length_ns(ended - began) + kSwitchNs;
    const Nanos ran_ns =
        std::min({turn.cpu_ns, overlap_ns, std::max<Nanos>(wanted_ns - taken_ns, 0)});
    turn.cpu_ns -= ran_ns;
    taken_ns += ran_ns;
    pieces_.push_back({&loss, index, ran_ns, overlap_ns});
    if (turn.to_ticks > to_ticks) spent_ns_[{turn.from_ticks, turn.first_core}] += ran_ns;
  }
  return taken_ns;
}

// How long a turn can have run at no known cost to a thread: while that slept, and in a loss that
// it has yet to write.
Nanos OwnTime::unseen_ns(const Turn& turn, const LaneHistory& lane) const {
  const RunTime ended = clock_.at(std::min(turn.to_ticks, clock_.horizon_ticks()));
  return lane.lost(clock_.at(turn.from_ticks), ended).blocked_ns +
         std::max<Nanos>(ended - lane.losses_known_until(), 0);
}

// A turn that was preempted spans several losses, and take() has put it in the earliest. If that
// leaves room in later ones, another program had the core too, and nothing tells in which.
void OwnTime::give_back_what_is_unsure(const LaneHistory& lane, std::span<const Turn> turns) {
  // How much more the later losses can hold: of each turn, and of all together.
  std::vector<std::optional<Nanos>> rooms_ns(turns.size());
  Nanos all_room_ns = 0;
  const auto movable_ns = [&](const Piece& piece) {
    std::optional<Nanos>& room_ns = rooms_ns[piece.turn];
    if (!room_ns) {
      room_ns = unseen_ns(turns[piece.turn], lane);
      all_room_ns = std::max(all_room_ns, *room_ns);
    }
    return std::min(*room_ns, piece.ran_ns);
  };
  const auto widen = [](Nanos& room_ns, Nanos free_ns) {
    room_ns = std::max<Nanos>(room_ns + free_ns - kSwitchNs, 0);
  };
  for (std::span<const Piece> left = pieces_; !left.empty();) {
    Loss& loss = *left.back().loss;
    const auto earlier = std::find_if(left.rbegin(), left.rend(),
                                      [&](const Piece& piece) { return piece.loss != &loss; });
    const std::span<const Piece> pieces(earlier.base(), left.end());
    left = left.first(left.size() - pieces.size());

    Nanos unsure_ns = 0;
    for (const Piece& piece : pieces) unsure_ns += movable_ns(piece);
    const Nanos rest_ns = short_of_ns(loss, 1);
    for (const Piece& piece : pieces) {
      const Nanos free_ns = rest_ns + unsure_ns - movable_ns(piece);
      widen(*rooms_ns[piece.turn], std::min(free_ns, piece.overlap_ns - piece.ran_ns));
    }
    unsure_ns = std::min(unsure_ns, all_room_ns);
    widen(all_room_ns, rest_ns);
    if (unsure_ns >= kShortestSliceNs)
      loss.our_share = std::max(loss.our_share - part_of_loss(loss, unsure_ns), 0.0);
  }
}

// From the least on.
void OwnTime::make_up_small_rests(std::span<Turn> moved) {
  const Nanos before_ns = std::exchange(unlogged_ns_, host_.own_cpu_ns());
  const Nanos spent_ns = unlogged_ns_ - before_ns;
  // A loss is written only when its rank runs again, which can be after this reading.
  Nanos left_ns = std::max<Nanos>(spent_ns, 0) + unclaimed_ns_;
  std::ranges::sort(losses_, {}, [](const Loss* loss) { return short_of_ns(*loss); });
  for (Loss* loss : losses_) {
    Nanos missing_ns = short_of_ns(*loss) - kSwitchNs;
    if (missing_ns > 0 && short_of_ns(*loss, 1) >= kShortestSliceNs) continue;
    const Nanos moved_ns = take(*loss, short_of_ns(*loss), moved);
    missing_ns -= moved_ns;
    if (missing_ns > left_ns || (left_ns + moved_ns == 0 && loss->our_share == 0)) continue;
    left_ns -= std::max<Nanos>(missing_ns, 0);
    loss->kind = timeline::MarkKind::probe;
  }
  unclaimed_ns_ = std::clamp<Nanos>(spent_ns, 0, left_ns) / 2;
}

}  // namespace lastin::agent
