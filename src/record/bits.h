// Bit streams for the batch codec. The writer and the reader have the same calls: each takes the
// value to write, and returns the value that is in the stream. So one description of a format
// serves both directions. Text lies beside the bits, in whole bytes, so that it compresses.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace lastin {

// The most that one call moves, so that it fits a word at any bit offset.
inline constexpr int kMaxBitsAtOnce = 56;

// Of batches and summaries. Before it, text lay among the bits.
inline constexpr std::uint8_t kTextApartVersion = 2;

class BitWriter {
 public:
  static constexpr bool kReads = false;

  std::uint64_t bits(std::uint64_t value, int count) {
    value &= (1ULL << count) - 1;
    word_ |= value << used_;
    used_ += count;
    if (used_ >= 64) {
      out_.fixed(word_);
      used_ -= 64;
      word_ = value >> (count - used_);
    }
    return value;
  }
  // That many zeros, then a one.
  int unary(int zeros) {
    bits(1ULL << zeros, zeros + 1);
    return zeros;
  }
  static bool has_text_apart() { return true; }
  void text(std::string_view text) { text_.bytes(text); }
  // Appends the text with its length, then the bits.
  void finish(ByteWriter& out) {
    for (; used_ > 0; used_ -= 8, word_ >>= 8) out_.u8(static_cast<std::uint8_t>(word_));
    out.text(text_.view());
    out.bytes(out_.view());
  }

 private:
  ByteWriter out_;
  ByteWriter text_;
  std::uint64_t word_ = 0;
  int used_ = 0;
};

// Throws Malformed rather than read past the end.
class BitReader {
 public:
  static constexpr bool kReads = true;

  // Takes the rest of `in`.
  BitReader(ByteReader& in, std::uint8_t version) {
    if (version >= kTextApartVersion) text_.emplace(in.text());
    data_ = in.rest();
  }

  std::uint64_t bits(std::uint64_t /*unused*/, int count) {
    const std::uint64_t value = peek() & ((1ULL << count) - 1);
    skip(count);
    return value;
  }
  int unary(int /*unused*/) {
    const int zeros = std::countr_zero(peek());
    if (zeros > 8) throw Malformed("a number is too long");
    skip(zeros + 1);
    return zeros;
  }
  [[nodiscard]] bool has_text_apart() const { return text_.has_value(); }
  void append_text(std::string& to, std::size_t size) {
    if (text_) return void(to += text_->bytes(size));
    for (; size > 0; --size) to.push_back(static_cast<char>(bits(0, 8)));
  }
  [[nodiscard]] std::size_t bits_left() const { return 8 * data_.size() - position_; }
  [[nodiscard]] bool done() const { return bits_left() < 8 && (!text_ || text_->done()); }

 private:
  [[nodiscard]] std::uint64_t peek() const {
    const std::size_t byte = position_ / 8;
    std::uint64_t word = 0;
    if (byte + sizeof word <= data_.size()) {
      std::memcpy(&word, data_.data() + byte, sizeof word);
    } else {
      data_.copy(reinterpret_cast<char*>(&word), sizeof word, byte);
    }
    return word >> (position_ % 8);
  }
  void skip(int count) {
    if (static_cast<std::size_t>(count) > bits_left()) throw Malformed("the data ends early");
    position_ += static_cast<std::size_t>(count);
  }

  std::optional<ByteReader> text_;
  std::string_view data_;
  std::size_t position_ = 0;
};

// The bit length of the last number of some kind. The next one tends to be about as long.
struct Width {
  int bits = 0;
};

constexpr std::uint64_t fold_sign(std::uint64_t value) {
  return (value << 1) ^ (0 - (value >> 63));
}
constexpr std::uint64_t unfold_sign(std::uint64_t value) {
  return (value >> 1) ^ (0 - (value & 1));
}

// The change in length as an Elias gamma code, then the bits below the leading one.
template <class Stream>
std::uint64_t code_number(Stream& stream, std::uint64_t value, Width& width) {
  const std::uint64_t gamma =
      fold_sign(std::bit_width(value) - static_cast<std::uint64_t>(width.bits)) + 1;
  const int zeros = stream.unary(static_cast<int>(std::bit_width(gamma)) - 1);
  const std::uint64_t change = (stream.bits(gamma, zeros) | 1ULL << zeros) - 1;
  const std::uint64_t length = static_cast<std::uint64_t>(width.bits) + unfold_sign(change);
  if (length > 64) throw Malformed("a number is too long");
  width.bits = static_cast<int>(length);
  if (length == 0) return 0;
  const int rest = width.bits - 1;
  if (rest <= kMaxBitsAtOnce) return stream.bits(value, rest) | 1ULL << rest;
  const std::uint64_t low = stream.bits(value, 32);
  return low | stream.bits(value >> 32, rest - 32) << 32 | 1ULL << rest;
}

}  // namespace lastin
