#include "record/packed_column.h"

#include <array>
#include <functional>
#include <numeric>

#include "record/bits.h"

namespace lastin {
namespace {

constexpr std::size_t kGroupValues = 16;
// With a word to spare, since values are moved a word at a time.
using GroupBytes = std::array<char, (kGroupValues + 1) * sizeof(std::uint64_t)>;

// Wider values are stored as whole words.
unsigned packed_width(std::span<const std::uint64_t> values) {
  const std::uint64_t all = std::reduce(values.begin(), values.end(), 0ULL, std::bit_or());
  return std::bit_width(all) > kMaxBitsAtOnce ? 64 : static_cast<unsigned>(std::bit_width(all));
}

}  // namespace

void pack_column(ByteWriter& out, std::span<const std::uint64_t> values) {
  const bool all_zero = std::ranges::none_of(values, std::identity());
  out.u8(all_zero ? 0 : 1);
  GroupBytes bytes{};
  while (!all_zero && !values.empty()) {
    const auto group = values.first(std::min(values.size(), kGroupValues));
    values = values.subspan(group.size());
    const unsigned width = packed_width(group);
    out.u8(static_cast<std::uint8_t>(width));
    if (width == 0) continue;
    std::uint64_t word = 0;
    std::size_t bit = 0;
    for (const std::uint64_t value : group) {
      word |= value << bit % 8;
      std::memcpy(&bytes[bit / 8], &word, sizeof word);
      word = width == 64 ? 0 : word >> (bit % 8 + width) / 8 * 8;
      bit += width;
    }
    out.bytes({bytes.data(), (bit + 7) / 8});
  }
}

void unpack_column(ByteReader& in, std::span<std::uint64_t> values) {
  if (in.at_most(1) == 0) return std::fill(values.begin(), values.end(), 0);
  GroupBytes bytes{};
  while (!values.empty()) {
    const auto group = values.first(std::min(values.size(), kGroupValues));
    values = values.subspan(group.size());
    const std::size_t width = in.u8();
    if (width > kMaxBitsAtOnce && width != 64) throw Malformed("a column is too wide");
    const std::string_view packed = in.bytes((group.size() * width + 7) / 8);
    const char* from = packed.data();
    if (in.remaining() < sizeof(std::uint64_t)) {
      packed.copy(bytes.data(), packed.size());
      from = bytes.data();
    }
    const std::uint64_t mask = width == 64 ? ~0ULL : (1ULL << width) - 1;
    std::size_t bit = 0;
    for (std::uint64_t& value : group) {
      std::uint64_t word = 0;
      std::memcpy(&word, from + bit / 8, sizeof word);
      value = word >> bit % 8 & mask;
      bit += width;
    }
  }
}

}  // namespace lastin
