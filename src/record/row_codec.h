// The ordinary rows of a batch, column by column. Walked generations' rows are not stored.
#pragma once

#include "record/columns.h"

namespace lastin {

// Bounds what a few bytes can expand to. One row has at most half as many.
inline constexpr std::size_t kMaxBatchTieRanges = kMaxNodes;

// `columns` comes from a BatchBuilder.
void encode_rows(ByteWriter& out, const RecordColumns& columns);
// `columns` has its first generation, its places, its walked records, and a row of zeros for each
// generation. Throws Malformed.
void decode_rows(ByteReader& in, RecordColumns& columns, Detail detail);

}  // namespace lastin
