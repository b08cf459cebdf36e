#include "store/writer/spool.h"

#include <algorithm>

#include "store/log/checksum.h"

namespace lastin {

std::string encode_spool(Write spool) {
  return std::string(kSpoolMagic) + with_checksum(kSpoolMagic, encode(std::move(spool)));
}

Write decode_spool(std::string_view bytes) {
  if (!bytes.starts_with(kSpoolMagic)) throw Malformed("it is not a file of lastin's records");
  const auto message = without_checksum(kSpoolMagic, bytes.substr(kSpoolMagic.size()));
  if (!message) throw Malformed("it is damaged or cut short");
  std::string current(*message);
  // A Write of protocol 1 with no heartbeat is one of protocol 2 as well.
  if (current.starts_with('\1')) current[0] = 2;
  Request request = decode_request(current);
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
