#include "store/leftover.h"

#include <algorithm>

#include "store/checksum.h"

namespace lastin {

std::string encode_leftover(Write leftover) {
  return std::string(kLeftoverMagic) + with_checksum(kLeftoverMagic, encode(std::move(leftover)));
}

Write decode_leftover(std::string_view bytes) {
  if (!bytes.starts_with(kLeftoverMagic)) throw Malformed("it is not a file of lastin's records");
  const auto message = without_checksum(kLeftoverMagic, bytes.substr(kLeftoverMagic.size()));
  if (!message) throw Malformed("it is damaged or cut short");
  Request request = decode_request(*message);
  auto* write = std::get_if<Write>(&request);
  const auto fits = [&](const Parcel& parcel) {
    const auto gap = [](const Entry& one, const Entry& next) { return one.end() != next.first; };
    return parcel.log.id.run == write->runs[0].info.id &&
           std::ranges::adjacent_find(parcel.entries, gap) == parcel.entries.end();
  };
  if (write == nullptr || write->runs.size() != 1 || !std::ranges::all_of(write->parcels, fits)) {
    throw Malformed("it does not hold one run's records");
  }
  return std::move(*write);
}

}  // namespace lastin
