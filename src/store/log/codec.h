// Turns the store's structs into bytes and back. A struct lists its fields once, in fields(), and
// their order is part of the disk format and the protocol (docs/store-format.md).
#pragma once

#include <concepts>
#include <tuple>
#include <variant>

#include "base/bytes.h"
#include "store/log/log.h"

namespace lastin::codec {

inline constexpr std::size_t kMaxItems = 1U << 20;

template <class T, class Struct>
concept Is = std::same_as<std::remove_const_t<T>, Struct>;

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIsA<Template<Args...>, Template> = true;

// Two bools in one number. It is stored as the first alone was, while the second is false.
template <class Bool>
struct Flags {
  Bool& low;
  Bool& high;
};
template <class Bool>
Flags(Bool&, Bool&) -> Flags<Bool>;

}  // namespace lastin::codec

namespace lastin {

auto fields(codec::Is<HostInfo> auto& v) { return std::tie(v.name, v.nodes); }
auto fields(codec::Is<RunInfo> auto& v) {
  return std::tie(v.id, v.name, v.started_unix_ns, v.nodes, v.hosts);
}
auto fields(codec::Is<RunFacts> auto& v) {
  return std::tuple_cat(std::tie(v.info, v.note), std::tuple(codec::Flags{v.deleted, v.info.mpi}));
}
auto fields(codec::Is<BarrierInfo> auto& v) { return std::tie(v.name, v.members, v.root, v.first); }
auto fields(codec::Is<LogId> auto& v) { return std::tie(v.run, v.barrier); }
auto fields(codec::Is<Log> auto& v) {
  return std::tie(v.id, v.info, v.replicas[0], v.replicas[1], v.replicas[2]);
}
auto fields(codec::Is<Entry> auto& v) { return std::tie(v.kind, v.first, v.count, v.bytes); }
auto fields(codec::Is<Extent> auto& v) { return std::tie(v.end, v.dropped, v.closing); }
auto fields(codec::Is<Block> auto& v) { return std::tie(v.level, v.index); }
auto fields(codec::Is<StoredSummary> auto& v) { return std::tie(v.block, v.bytes); }

// Each throws Malformed if a value that has just been decoded breaks its type's rules.
void check(const Entry& entry);
void check(const Log& log);
void check(const Block& block);

}  // namespace lastin

namespace lastin::codec {

template <class T>
void put(ByteWriter& out, const T& value) {
  if constexpr (std::is_enum_v<T>) {
    out.id(value);
  } else if constexpr (std::is_integral_v<T>) {
    out.varint(static_cast<std::uint64_t>(value));
  } else if constexpr (Is<T, std::string>) {
    out.text(value);
  } else if constexpr (Is<T, NodeSet> || Is<T, Silence>) {
    value.encode(out);
  } else if constexpr (kIsA<T, Flags>) {
    out.varint((value.low ? 1 : 0) + (value.high ? 2 : 0));
  } else if constexpr (kIsA<T, std::optional>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (kIsA<T, std::vector> || requires { value.subspan(0); }) {
    out.varint(value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (kIsA<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& held) { put(out, held); }, value);
  } else {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, fields(value));
  }
}

template <class T>
void get(ByteReader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = in.id<T>();
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(std::is_signed_v<T> ? in.varint()
                                               : in.at_most(std::numeric_limits<T>::max()));
  } else if constexpr (Is<T, std::string>) {
    value = in.text();
  } else if constexpr (Is<T, NodeSet> || Is<T, Silence>) {
    value = T::decode(in);
  } else if constexpr (kIsA<T, Flags>) {
    const std::uint64_t flags = in.at_most(3);
    value.low = flags % 2 == 1;
    value.high = flags >= 2;
  } else if constexpr (kIsA<T, std::optional>) {
    if (in.at_most(1) == 1) codec::get(in, *(value = typename T::value_type{}));
  } else if constexpr (kIsA<T, std::vector>) {
    for (auto left = in.at_most(kMaxItems); left > 0; --left) codec::get(in, value.emplace_back());
  } else if constexpr (kIsA<T, std::variant>) {
    const std::size_t index = in.at_most(std::variant_size_v<T> - 1);
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      ((index == I ? codec::get(in, value.template emplace<I>()) : void()), ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>());
  } else {
    std::apply([&](auto&&... field) { (codec::get(in, field), ...); }, fields(value));
    if constexpr (requires { check(value); }) check(value);
  }
}

template <class T>
std::string encode(const T& value) {
  ByteWriter out;
  put(out, value);
  return out.str();
}

// Safe on any bytes: throws Malformed.
template <class T>
T decode(std::string_view bytes) {
  ByteReader in(bytes);
  T value{};
  codec::get(in, value);
  if (!in.done()) throw Malformed("there are bytes after the end");
  return value;
}

}  // namespace lastin::codec
