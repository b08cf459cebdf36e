// Writes what a ByteWriter would, into room of its own, for code that must not allocate.
#pragma once

#include <array>

#include "base/bytes.h"

namespace lastin {

template <std::size_t kRoomBytes>
class BoundedWriter {  // NOLINT(*-member-init): most of the room is never touched
 public:
  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) fixed(static_cast<std::uint8_t>(value | 0x80));
    fixed(static_cast<std::uint8_t>(value));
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
    if (size_ + sizeof value <= kRoomBytes) std::memcpy(&room_[size_], &value, sizeof value);
    size_ += sizeof value;
  }

  [[nodiscard]] bool fits() const { return size_ <= kRoomBytes; }
  // Only if it fits.
  [[nodiscard]] std::string_view view() const { return {room_.data(), size_}; }

 private:
  std::size_t size_ = 0;
  std::array<char, kRoomBytes> room_;
};

}  // namespace lastin
