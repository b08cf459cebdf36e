#include "agent/process/known_places.h"

#include <unistd.h>

#include <utility>

#include "base/bytes.h"

namespace lastin::agent {

void KnownPlaces::inherit() {
  const std::string bytes = redo_.contents();
  for (ByteReader in(bytes); !in.done();) {
    auto& of_module = places_[std::string(in.text())];
    const std::uint64_t offset = in.varint();
    Places places(in.count());
    for (timeline::SourcePlace& place : places)
      place = {std::string(in.text()), std::string(in.text()), in.fixed<int>()};
    of_module.try_emplace(offset, std::move(places));
  }
}

const KnownPlaces::Places& KnownPlaces::find(const timeline::ReturnAddress& address,
                                             const std::function<Places()>& look_up) {
  auto& of_module = places_[address.module];
  if (!of_module.contains(address.offset) && std::exchange(reader_, getpid()) != getpid())
    inherit();
  if (const auto known = of_module.find(address.offset); known != of_module.end())
    return known->second;
  const Places& places = of_module.emplace(address.offset, look_up()).first->second;
  ByteWriter out;
  out.text(address.module);
  out.varint(address.offset);
  out.varint(places.size());
  for (const auto& [function, file, line] : places) {
    out.text(function);
    out.text(file);
    out.fixed(line);
  }
  redo_.write(out.view(), [&] { return redo_.contents().append(out.view()); });
  return places;
}

}  // namespace lastin::agent
