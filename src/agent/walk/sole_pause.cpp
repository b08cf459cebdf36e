#include "agent/walk/sole_pause.h"

namespace lastin::agent {

// If two ranks were off their cores alike, as when a library sleeps while it waits, neither is why.
// Of ranks that a signal stopped, either is, unless it stopped all.
// One that took turns may only have been waiting, unless another shows that the call could end.
// A message needs its peer, in whichever call that is.
const Answer::Pause* sole_pause(const Answer& answer, PathKind call, Nanos window_ns) {
  const std::vector<Answer::Pause>& pauses = answer.pauses;
  if (pauses.empty()) return nullptr;
  if (answer.some_stopped && !answer.some_ran) return nullptr;
  if (pauses[0].role == Role::taking_turns) {
    if (call == PathKind::message && 4 * pauses[0].lost.sure_ns < window_ns &&
        4 * pauses.back().lost.sure_ns >= 3 * window_ns) {
      return &pauses.back();
    }
    const bool alone = pauses.size() == 1 && answer.could_end;
    return alone || pauses.back().role == Role::bystander ? pauses.data() : nullptr;
  }
  const bool alike = pauses.size() > 1 && pauses[0].role == pauses[1].role &&
                     10 * (pauses[0].lost.weight_ns() - pauses[1].lost.weight_ns()) < window_ns;
  const bool struck = pauses[0].lost.stopped && answer.some_ran;
  return alike && !struck && !is_ours(pauses[0].lost) ? nullptr : pauses.data();
}

}  // namespace lastin::agent
