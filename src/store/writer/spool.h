// The file in which a writer leaves what it could not deliver, for `lastin recover`.
#pragma once

#include "store/log/protocol.h"

namespace lastin {

inline constexpr std::string_view kSpoolMagic = "lastin undelivered records\n";

std::string encode_spool(Write spool);
// Safe on any bytes: throws Malformed. The result has one run, and gapless parcels of that run.
Write decode_spool(std::string_view bytes);

}  // namespace lastin
