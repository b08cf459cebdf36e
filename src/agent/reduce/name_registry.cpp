#include "agent/reduce/name_registry.h"

#include <fmt/format.h>

#include "record/facts.h"
#include "record/sink.h"

namespace lastin::agent {
namespace {

constexpr Nanos kHearingNs = 200 * kMilli;
constexpr std::size_t kMaxNames = 65'536;

}  // namespace

std::string joined_name(std::string_view stem, std::string_view suffix) {
  if (stem.size() + 1 + suffix.size() <= kMaxNameBytes) return fmt::format("{}.{}", stem, suffix);
  return fmt::format("{:016x}.{}", hash_name(stem), suffix);
}

NameRegistry::NameRegistry(Post& post, const Placement& placement, RedoLog& redo)
    : post_(post), placement_(placement), redo_(redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    taken_.emplace(in.text());
    const auto key = in.fixed<std::uint64_t>();
    taken_.insert(granted_before_[key] = in.text());
  }
}

void NameRegistry::claim(std::uint64_t key, const std::string& name, NodeId lowest_member) {
  if (grants_.size() == kMaxNames || !grants_.try_emplace(key).second) return;
  ++unheard_;
  ByteWriter& out = compose(post_, Topic::claim);
  out.text(name);
  out.fixed(key);
  out.id(lowest_member);
  post_.route(NodeId{0}, out.view());
}

std::optional<std::string> NameRegistry::granted(std::uint64_t key) const {
  const auto found = grants_.find(key);
  return found != grants_.end() ? found->second : "";
}

void NameRegistry::on_grant(ByteReader& in) {
  const auto found = grants_.find(in.fixed<std::uint64_t>());
  if (found == grants_.end() || found->second) throw Malformed("a name was not claimed");
  found->second = in.bytes(in.at_most(kMaxNameBytes));
  --unheard_;
}

void NameRegistry::on_claim(ByteReader& in) {
  const std::string name(in.bytes(in.at_most(kMaxNameBytes)));
  const Claim claim{in.fixed<std::uint64_t>(), placement_.read_rank(in)};
  if (const auto before = granted_before_.find(claim.key); before != granted_before_.end()) {
    return grant(claim, before->second);
  }
  hearings_.try_emplace(name, Hearing{post_.now() + kHearingNs})
      .first->second.claims.push_back(claim);
}

void NameRegistry::grant(const Claim& claim, const std::string& name) {
  ByteWriter& out = compose(post_, Topic::grant);
  out.fixed(claim.key);
  out.text(name);
  post_.route(placement_.agent_of(claim.lowest_member), out.view());
}

bool NameRegistry::take(const std::string& name) {
  const bool ours = name == "world" || name.starts_with("world.") || name.starts_with(kStepsLog) ||
                    name.starts_with(kMarkCall);
  return !ours && taken_.size() < kMaxNames && taken_.insert(name).second;
}

void NameRegistry::on_timer(LocalTime now) {
  std::erase_if(hearings_, [&](const auto& entry) {
    const auto& [wanted, hearing] = entry;
    if (now < hearing.ends) return false;
    const bool alone = take(wanted) && hearing.claims.size() == 1;
    for (const Claim& claim : hearing.claims) {
      const std::string marked =
          joined_name(wanted, fmt::format("rank{}", raw(claim.lowest_member)));
      const std::string name = alone ? wanted : take(marked) ? marked : "";
      ByteWriter out;
      out.text(wanted);
      out.fixed(claim.key);
      out.text(name);
      redo_.write(out.view(), [&] { return redo_.contents().append(out.view()); });
      grant(claim, name);
    }
    return true;
  });
}

}  // namespace lastin::agent
