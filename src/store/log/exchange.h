// Drives a Writer's or a Collector's requests over a Channel.
#pragma once

#include <algorithm>

#include "store/log/channel.h"

namespace lastin {

template <class Machine>
void send_what_is_due(Machine& machine, Channel& channel) {
  for (const Slot slot : all_slots(channel.slots())) {
    if (const auto request = machine.ask(slot, channel.now())) channel.send(slot, *request);
  }
}

// Does that, waits until `deadline` at the latest, and hands over the outcomes, which it also
// returns.
template <class Machine>
std::vector<Outcome> exchange(Machine& machine, Channel& channel, LocalTime deadline) {
  send_what_is_due(machine, channel);
  std::vector<Outcome> outcomes = channel.wait(std::min(deadline, machine.due()));
  for (const Outcome& outcome : outcomes) {
    if (outcome.reply) {
      machine.on_reply(outcome.slot, *outcome.reply, channel.now());
    } else {
      machine.on_failure(outcome.slot, channel.now());
    }
  }
  return outcomes;
}

}  // namespace lastin
