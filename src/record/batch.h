// The lossless encoding of consecutive records of one barrier. A batch needs nothing outside it
// to be decoded, and the same records always give the same bytes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "record/record.h"

namespace lastin {

// The first byte of every batch.
inline constexpr std::uint8_t kBatchVersion = 1;
inline constexpr std::size_t kMaxBatchRecords = 65'536;

// Chains come last in a batch and take most of its bytes, so a reader may leave them out.
enum class Detail : std::uint8_t { without_chains, with_chains };

// Takes 1 to kMaxBatchRecords records whose generations rise by one, or throws
// std::invalid_argument. A record takes about 20 bytes, and a link 8; ties add up to a bit a node.
std::string encode_batch(std::span<const Record> records);

// Safe on any bytes: throws Malformed, and takes memory only in proportion to their length.
std::vector<Record> decode_batch(std::string_view bytes, Detail detail = Detail::with_chains);

}  // namespace lastin
