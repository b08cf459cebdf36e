// The messages that nodes exchange. A message's first byte is its type.
#pragma once

#include <cstdint>

namespace lastin {

// Each lane is an ordered stream of its own, so the application never queues behind the profiler.
enum class Lane : std::uint8_t { application, profiler };

enum class MessageType : std::uint8_t {
  // A run's life. The application lane.
  ready,
  start,
  census,
  tally,
  stop,
  failure,
  stop_recording,
  departures,
  // The application's work.
  mail,
  credit,
  join,
  subscribe,
  arrive,
  trigger,
  standstill,
  // Records in the making. The profiler lane, from here on.
  routed,
  tie_overflow,
  walk,
  fragment,
  name_query,
  name,
  totals,
  peer_question,
  peer_answer,
  pause_question,
  pause_answer,
  arrival_question,
  arrival_answer,
  forwarded,
  adapter,  // Whatever an adapter for another runtime needs.
  // Upkeep.
  samples,
  figures,
  generation_start,
  root_clock,
  waiting,
  silent,
};

constexpr Lane lane_of(MessageType type) {
  return type < MessageType::routed ? Lane::application : Lane::profiler;
}

// Whether a run must see this message delivered before it may stop.
constexpr bool is_work(MessageType type) {
  return type >= MessageType::mail && type < MessageType::samples;
}

}  // namespace lastin
