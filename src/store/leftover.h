// The file in which a writer leaves what it could not deliver, for `lastin recover`.
#pragma once

#include "store/protocol.h"

namespace lastin {

inline constexpr std::string_view kLeftoverMagic = "lastin undelivered records\n";

std::string encode_leftover(Write leftover);
// Safe on any bytes: throws Malformed. The result has one run, and gapless parcels of that run.
Write decode_leftover(std::string_view bytes);

}  // namespace lastin
