#include "inband/start_table.h"

namespace lastin {

bool StartTable::set(BarrierId barrier, Nanos at_ns) {
  const auto found = of_barrier_.find(barrier);
  if (found == of_barrier_.end()) {
    of_barrier_.emplace(barrier, starts_.insert(at_ns));
  } else {
    if (at_ns <= *found->second) return false;
    auto start = starts_.extract(found->second);
    start.value() = at_ns;
    found->second = starts_.insert(starts_.end(), std::move(start));
  }
  starts_.latest_ns = *starts_.rbegin();
  return true;
}

std::string_view StartTable::compose(BarrierId barrier, Nanos at_ns) {
  ByteWriter& out = post_.compose(MessageType::generation_start);
  out.fixed(barrier);
  out.zigzag(at_ns);
  return out.view();
}

void StartTable::announce(BarrierId barrier) {
  if (const auto found = of_barrier_.find(barrier); found != of_barrier_.end()) {
    post_.route(root_, compose(barrier, *found->second));
  }
}

void StartTable::on_announcement(ByteReader& in) {
  const auto barrier = in.fixed<BarrierId>();
  const Nanos at_ns = in.span_ns();
  if (of_barrier_.size() >= kMaxBarriers && !of_barrier_.contains(barrier)) {
    starts_.some_unknown = true;
  } else if (set(barrier, at_ns)) {
    starts_.some_come_late = true;
  }
  const std::string_view message = compose(barrier, at_ns);
  for (const NodeId child : children_) post_.send_lazily(child, message);
}

}  // namespace lastin
