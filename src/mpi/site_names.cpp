#include "mpi/site_names.h"

#include <fmt/format.h>

namespace lastin::mpi {
namespace {

// Leaves room for the call's name.
constexpr std::size_t kMaxPathBytes = kMaxNameBytes - 64;

std::string_view last_bytes(std::string_view text, std::size_t count) {
  return text.substr(text.size() - std::min(text.size(), count));
}

}  // namespace

void SiteNames::name_up_to(SiteId id) {
  while (names_.size() < raw(id)) {
    const Site& site = table_.at(static_cast<SiteId>(names_.size() + 1));
    SiteName name{&site, hash_name(site.call != nullptr ? site.call : site.region)};
    bool room = true;
    for (const std::uintptr_t frame : site.frames) {
      name.identity = name.identity * 0x9e3779b97f4a7c15 + symbols_.identity(frame);
      for (const Place& place : symbols_.places(frame)) {
        if (name.source.empty() && !place.file.empty()) {
          name.source = last_bytes(fmt::format("{}:{}", place.file, place.line), kMaxNameBytes);
        }
        std::string step(last_bytes(place.function, kMaxPathBytes / 2));
        if (place.line > 0) step += fmt::format(":{}", place.line);
        room = room && name.path.size() + step.size() + 3 <= kMaxPathBytes;
        if (room) name.path = name.path.empty() ? step : fmt::format("{} > {}", step, name.path);
        room = room && place.function != "MAIN";  // Fortran's own main, called by a generated one.
      }
    }
    names_.push_back(std::move(name));
  }
}

Label SiteNames::work(SiteId end, SiteId region) {
  if (region != SiteId{}) return Label(at(region).site->region, at(region).source);
  const SiteName& name = at(end);
  const Site& site = *name.site;
  const std::string next = site.call != nullptr ? site.call : site.region.substr(0, 48);
  return Label(fmt::format("{} (before {})", name.path, next), name.source);
}

Label SiteNames::call(SiteId site) {
  const SiteName& name = at(site);
  return Label(fmt::format("{} in {}", name.site->call, name.path), name.source);
}

}  // namespace lastin::mpi
