// Strong types for the things that lastin counts, so that one cannot stand in for another.
#pragma once

#include <cstdint>
#include <string_view>
#include <type_traits>

namespace lastin {

enum class NodeId : std::uint32_t {};
enum class Generation : std::uint64_t {};
// Counts a node's ops from 1 in the order in which they end. Zero means no op.
enum class OpId : std::uint64_t {};
// Counts a node's events from 1. Zero means no event.
enum class EventId : std::uint64_t {};
// Hashes of names, so that nodes agree on them without talking.
enum class BarrierId : std::uint64_t {};
enum class KindId : std::uint64_t {};
// Random, chosen once for a run.
enum class RunId : std::uint64_t {};

// A length of time. Lengths compare across nodes; points in time (clock/time.h) do not.
using Nanos = std::int64_t;
inline constexpr Nanos kMicro = 1'000;
inline constexpr Nanos kMilli = 1'000'000;
inline constexpr Nanos kSecond = 1'000'000'000;

inline constexpr std::uint32_t kMaxNodes = 1U << 20;
inline constexpr std::size_t kMaxNameBytes = 255;

template <class Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

constexpr Generation operator+(Generation generation, std::uint64_t count) {
  return Generation{raw(generation) + count};
}
constexpr std::uint64_t operator-(Generation later, Generation earlier) {
  return raw(later) - raw(earlier);
}
constexpr Generation& operator++(Generation& generation) { return generation = generation + 1; }

// FNV-1a. It is part of the wire protocol, so it must not vary with the standard library.
// Given the hash of some text, it goes on from there.
constexpr std::uint64_t hash_name(std::string_view name, std::uint64_t hash = 0xcbf29ce484222325) {
  for (const char c : name) hash = (hash ^ static_cast<unsigned char>(c)) * 0x100000001b3;
  return hash;
}

constexpr BarrierId barrier_id(std::string_view name) { return BarrierId{~hash_name(name)}; }

}  // namespace lastin
