// The primitives of every wire and disk format: varints, fixed words and length-prefixed text.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"

namespace lastin {

static_assert(std::endian::native == std::endian::little, "fixed words are little-endian");

inline constexpr std::size_t kMaxVarintBytes = 10;

// Builds a byte string. clear() keeps the memory, so a reused writer does not allocate.
class ByteWriter {
 public:
  void u8(std::uint8_t value) {
    *room(1) = static_cast<char>(value);
    ++size_;
  }
  void varint(std::uint64_t value) {
    char* const begin = room(kMaxVarintBytes);
    char* out = begin;
    for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
    *out++ = static_cast<char>(value);
    size_ += static_cast<std::size_t>(out - begin);
  }
  void zigzag(std::int64_t value) {
    varint((static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63));
  }
  template <class Id>
  void id(Id value) {
    varint(raw(value));
  }
  template <class T>
  void fixed(T value) {
    std::memcpy(room(sizeof value), &value, sizeof value);
    size_ += sizeof value;
  }
  void bytes(std::string_view data) {
    std::copy(data.begin(), data.end(), room(data.size()));
    size_ += data.size();
  }
  void text(std::string_view data) {
    varint(data.size());
    bytes(data);
  }

  // Valid until the next write.
  [[nodiscard]] std::string_view view() const { return {buffer_.data(), size_}; }
  [[nodiscard]] std::string str() const { return std::string(view()); }
  [[nodiscard]] std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

 private:
  char* room(std::size_t count) {
    if (buffer_.size() - size_ < count) grow(count);
    return buffer_.data() + size_;
  }
  [[gnu::noinline]] void grow(std::size_t count) {
    buffer_.resize(std::max(2 * size_, size_ + count + 48));
  }

  std::string buffer_;
  std::size_t size_ = 0;
};

// Reads bytes that it does not own. Throws Malformed rather than read past their end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view data) : data_(data) {}

  std::uint8_t u8() { return static_cast<std::uint8_t>(bytes(1)[0]); }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    const std::size_t most = std::min(data_.size(), kMaxVarintBytes);
    for (std::size_t i = 0; i < most; ++i) {
      const auto byte = static_cast<std::uint8_t>(data_[i]);
      value |= static_cast<std::uint64_t>(byte & 0x7f) << 7 * i;
      if (byte < 0x80) {
        data_.remove_prefix(i + 1);
        return value;
      }
    }
    refuse(most < kMaxVarintBytes ? "the data ends early" : "a number is too long");
  }
  std::uint64_t at_most(std::uint64_t limit) {
    const std::uint64_t value = varint();
    if (value > limit) refuse("a number is out of range");
    return value;
  }
  // The length of a list whose items take a byte or more, so that it is safe to allocate.
  std::size_t count() { return at_most(data_.size()); }
  std::int64_t zigzag() {
    const std::uint64_t value = varint();
    return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  template <class Id>
  Id id(Id largest = Id{std::numeric_limits<std::underlying_type_t<Id>>::max()}) {
    return static_cast<Id>(at_most(raw(largest)));
  }
  NodeId node() { return id(NodeId{kMaxNodes - 1}); }
  // A length of time within nine years, so that adding a few of them cannot overflow.
  Nanos span_ns() {
    constexpr Nanos kLimit = Nanos{1} << 58;
    const Nanos value = zigzag();
    if (value > kLimit || value < -kLimit) refuse("a time is out of range");
    return value;
  }
  template <class T>
  T fixed() {
    T value{};
    std::memcpy(&value, bytes(sizeof value).data(), sizeof value);
    return value;
  }
  std::string_view bytes(std::size_t size) {
    if (size > data_.size()) refuse("the data ends early");
    const std::string_view taken(data_.data(), size);
    data_.remove_prefix(size);
    return taken;
  }
  std::string_view text() { return bytes(varint()); }
  std::string_view rest() { return bytes(data_.size()); }

  [[nodiscard]] bool done() const { return data_.empty(); }
  [[nodiscard]] std::size_t remaining() const { return data_.size(); }

 private:
  // Out of line, so that the readers are small enough to be inlined.
  [[noreturn, gnu::noinline, gnu::cold]] static void refuse(const char* why) {
    throw Malformed(why);
  }

  std::string_view data_;
};

}  // namespace lastin
