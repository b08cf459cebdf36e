#include "store/reader/run_presence.h"

#include <algorithm>

namespace lastin {

void RunPresence::stay_connected() {
  channel.wait({});
  if (channel.now() < connect_at) return;
  connect_at = channel.now() + kSecond;
  for (const Slot slot : all_slots(channel.slots())) {
    if (channel.busy(slot) || channel.keep_if_open(slot)) continue;
    channel.send(slot, Write{.heartbeat = heartbeat});
  }
}

bool RunPresence::is_connecting() const {
  return std::ranges::any_of(all_slots(channel.slots()),
                             [&](Slot slot) { return channel.busy(slot); });
}

}  // namespace lastin
