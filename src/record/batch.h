// The lossless encoding of consecutive records of one barrier. A batch needs nothing outside it
// to be decoded, and the same records always give the same bytes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "record/columns.h"

namespace lastin {

// The first byte of a batch is at most this. Earlier versions are still decoded.
inline constexpr std::uint8_t kBatchVersion = 5;
inline constexpr std::size_t kMaxBatchRecords = 65'536;

// Takes what a BatchBuilder holds. An ordinary row takes about 3 bytes, a walked record 20 and a
// link 8; ties add up to a bit a node.
std::string encode_columns(const RecordColumns& columns);
// Takes 1 to kMaxBatchRecords records whose generations rise by one, or throws
// std::invalid_argument.
std::string encode_batch(std::span<const Record> records);

// Both are safe on any bytes: they throw Malformed. Beyond the columns of kMaxBatchRecords rows,
// the first takes memory only in proportion to their length.
RecordColumns decode_columns(std::string_view bytes, Detail detail = Detail::with_chains);
std::vector<Record> decode_batch(std::string_view bytes, Detail detail = Detail::with_chains);

}  // namespace lastin
