#include "agent/timelines/op_kinds.h"

#include <algorithm>

#include "timeline/libraries.h"

namespace lastin::agent {
namespace {

using timeline::mixed;
using timeline::SourcePlace;

// Two series each. Further ops are all one.
constexpr std::size_t kMaxKinds = Typicals::kMaxSeries / 2;

using SiteFrames = std::vector<SiteName::Frame>;

bool has_line(const SiteName::Frame& frame) { return frame.place.line > 0; }

// Returns `identity` with theirs mixed in.
std::uint64_t finish_frames(SiteFrames& frames, std::uint64_t identity) {
  // Fortran's own main program, which a generated main() calls.
  const auto main = std::ranges::find_if(
      frames, [](const SiteName::Frame& frame) { return frame.place.function == "MAIN"; });
  if (main != frames.end()) frames.erase(main + 1, frames.end());
  for (auto& [place, offset, function] : frames) {
    function = hash_name(place.function);
    identity = mixed(mixed(identity, offset + hash_name(place.file)), function + place.line);
  }
  return identity;
}

}  // namespace

const SiteName& OpKinds::name(const timeline::Site& site, const Program& program) {
  // All ranks have the same thousands of sites.
  std::uint64_t key = mixed(mixed(hash_name(site.call), hash_name(site.region)), program.build);
  for (const timeline::Frame& frame : site.frames) {
    const auto* address = std::get_if<timeline::ReturnAddress>(&frame);
    if (address == nullptr) return resolve(site, program);
    key = mixed(key, std::hash<std::string>{}(address->module) + address->offset);
  }
  const SiteName*& known = by_addresses_[key];
  if (known == nullptr) known = &resolve(site, program);
  return *known;
}

const SiteName& OpKinds::resolve(const timeline::Site& site, const Program& program) {
  SiteName name{.call = site.call, .region = site.region};
  bool in_program = false;
  for (std::size_t index = 0; index < site.frames.size(); ++index) {
    const auto* address = std::get_if<timeline::ReturnAddress>(&site.frames[index]);
    if (address == nullptr) {
      name.frames.push_back({std::get<SourcePlace>(site.frames[index])});
      continue;
    }
    in_program = in_program || address->module == program.path;
    // Lines are better where there are any, since compilers copy calls to unroll and split loops.
    for (const SourcePlace& place : host_.places(*address)) {
      const SiteName::Frame frame{place, place.line == 0 ? address->offset : 0};
      if (index < timeline::kInnerFrames) name.frames.push_back(frame);
      // One entry point stands for all its calls of MPI.
      in_program ? name.outer.push_back(frame) : name.outer.assign(1, {{place.function}});
    }
  }
  if (name.outer.empty() || has_line(name.outer.front()) ||
      std::ranges::none_of(name.outer, has_line)) {
    name.outer.clear();
  }
  name.deep = !name.outer.empty() && site.frames.size() > timeline::kInnerFrames;
  name.identity = mixed(hash_name(site.call), hash_name(site.region));
  name.identity = finish_frames(name.outer, finish_frames(name.frames, name.identity));
  if (program.build != first_build_ && name.outer.empty() &&
      std::ranges::none_of(name.frames, has_line)) {
    name.identity = mixed(name.identity, program.build);
    name.program = program.path;
  }
  const auto [known, added] = names_.try_emplace(name.identity, std::move(name));
  if (added) known->second.path = path_label(known->second);
  return known->second;
}

const OpKind& OpKinds::kind(const SiteName* from, const SiteName* to, const SiteName* region) {
  std::uint64_t key = 0;
  for (const SiteName* end : {from, to, region})
    key = mixed(key, end != nullptr ? end->identity : 0);
  if (const auto known = kinds_.find(key); known != kinds_.end()) {
    // Another host may have told of it before its site had a name here.
    if (known->second.to == nullptr) known->second.to = to;
    return known->second;
  }
  if (to == nullptr) return add({key, 0, Label("other ops"), Label("other calls")});
  if (kinds_.size() >= kMaxKinds) return kind(nullptr, nullptr, nullptr);
  return add({key, to->identity, region != nullptr ? region_label(*region) : work_label(from, *to),
              call_label(*to)});
}

const OpKind& OpKinds::add(OpKind kind) {
  if (const auto site = names_.find(kind.site); site != names_.end()) kind.to = &site->second;
  kind.work_series = &typicals_.series(kind.key);
  kind.call_series = &typicals_.series(~kind.site);
  return kinds_.emplace(kind.key, std::move(kind)).first->second;
}

void OpKinds::encode(const OpKind& kind, ByteWriter& out) {
  out.fixed(kind.key);
  out.fixed(kind.site);
  for (const Label* label : {&kind.work, &kind.call}) {
    out.text(label->name());
    out.text(label->source());
  }
}

const OpKind& OpKinds::decode(ByteReader& in) {
  const auto key = in.fixed<std::uint64_t>();
  const auto site = in.fixed<std::uint64_t>();
  std::array<std::string_view, 4> texts;
  for (std::string_view& text : texts) text = in.bytes(in.at_most(kMaxNameBytes));
  if (const auto known = kinds_.find(key); known != kinds_.end()) return known->second;
  if (kinds_.size() >= kMaxKinds) return kind(nullptr, nullptr, nullptr);
  return add({key, site, Label(texts[0], texts[1]), Label(texts[2], texts[3])});
}

}  // namespace lastin::agent
