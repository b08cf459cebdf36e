// Columns of small numbers, in groups of 16 that take as many bits a value as their largest needs.
// A group is that width as a byte, then its values. The length of a column is not stored.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace lastin {

// A column of zeros takes one byte, the same as an empty one.
void pack_column(ByteWriter& out, std::span<const std::uint64_t> values);
// Fills `values`. Throws Malformed.
void unpack_column(ByteReader& in, std::span<std::uint64_t> values);

}  // namespace lastin
