#include "probe/tasks/standstill.h"

#include <algorithm>
#include <utility>

namespace lastin {

void Standstill::tell(NodeId node, Word word) {
  ByteWriter& out = post_.compose(MessageType::standstill);
  out.id(word);
  post_.send(node, out.view());
}

void Standstill::on_tick(bool at_rest, bool holds_back) {
  asked_ = false;
  resting_ticks_ = at_rest ? std::min(resting_ticks_ + 1, kRestingTicks) : 0;
  if (holds_back && resting_ticks_ == kRestingTicks) tell(post_.self(), Word::ask);
}

// The node answers itself too, so that a leaf needs no rule of its own.
void Standstill::poll() {
  unanswered_ = children_.size() + 1;
  all_resting_ = true;
  for (const NodeId child : children_) tell(child, Word::poll);
  tell(post_.self(), resting_ticks_ == kRestingTicks ? Word::resting : Word::moving);
}

bool Standstill::on_message(ByteReader& in) {
  const Word word = in.id(Word::stands_still);
  if (word == Word::stands_still) {
    resting_ticks_ = 0;
    for (const NodeId child : children_) tell(child, word);
    return true;
  }
  if (word == Word::ask && parent_) {
    if (!std::exchange(asked_, true)) tell(*parent_, word);
  } else if (word == Word::ask || word == Word::poll) {
    if (unanswered_ == 0) poll();
  } else {
    if (unanswered_ == 0) throw Malformed("a poll's answer was not asked for");
    all_resting_ = all_resting_ && word == Word::resting;
    if (--unanswered_ > 0) return false;
    if (parent_) {
      tell(*parent_, all_resting_ ? Word::resting : Word::moving);
    } else if (all_resting_) {
      tell(post_.self(), Word::stands_still);
    }
  }
  return false;
}

}  // namespace lastin
