#include "mpi/site_names.h"

#include <fmt/format.h>

namespace lastin::mpi {
namespace {

// Leaves room for the call's name.
constexpr std::size_t kMaxPathBytes = kMaxNameBytes - 64;

std::string_view last_bytes(std::string_view text, std::size_t count) {
  return text.substr(text.size() - std::min(text.size(), count));
}

// The innermost places, as many as fit.
std::string path_of(const std::vector<Place>& places) {
  std::string path;
  for (const Place& place : places) {
    std::string step(last_bytes(place.function, kMaxPathBytes / 2));
    if (place.line > 0) step += fmt::format(":{}", place.line);
    if (path.size() + step.size() + 3 > kMaxPathBytes) break;
    path = path.empty() ? step : fmt::format("{} > {}", step, path);
    if (place.function == "MAIN") break;  // Fortran's own, which a generated main() calls.
  }
  return path;
}

}  // namespace

void SiteNames::name_up_to(SiteId id) {
  while (names_.size() < raw(id)) {
    const Site& site = table_.at(static_cast<SiteId>(names_.size() + 1));
    SiteName name{&site, hash_name(site.call != nullptr ? site.call : site.region)};
    std::vector<Place> places = site.script;
    for (const std::uintptr_t frame : site.frames) {
      const std::vector<Place>& more = symbols_.places(frame);
      places.insert(places.end(), more.begin(), more.end());
      // Lines are better where there are any, since compilers copy calls to unroll and split loops.
      if (more.front().line == 0) name.identity = mixed(name.identity, symbols_.identity(frame));
    }
    for (const Place& place : places) {
      name.identity = mixed(name.identity, hash_name(place.function) + place.line);
      if (name.source.empty() && !place.file.empty()) {
        name.source = last_bytes(fmt::format("{}:{}", place.file, place.line), kMaxNameBytes);
      }
    }
    name.path = path_of(places);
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
