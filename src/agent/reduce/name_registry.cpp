#include "agent/reduce/name_registry.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "record/facts.h"
#include "record/sink.h"

namespace lastin::agent {
namespace {

constexpr Nanos kAtOneTimeNs = 200 * kMilli;
// A barrier's records are held until it has a name, so a host that stays away is not awaited for
// ever. Once the job has ended, all must be saved within seconds.
constexpr Nanos kLongestHearingNs = 30 * kSecond;
constexpr Nanos kLongestLastHearingNs = 2 * kSecond;
constexpr std::size_t kMaxNames = 65'536;

}  // namespace

std::string joined_name(std::string_view stem, std::string_view suffix) {
  if (stem.size() + 1 + suffix.size() <= kMaxNameBytes) return fmt::format("{}.{}", stem, suffix);
  return fmt::format("{:016x}.{}", hash_name(stem), suffix);
}

NameRegistry::NameRegistry(Post& post, Placement& placement, const RunClock& clock, RedoLog& redo)
    : post_(post),
      placement_(placement),
      clock_(clock),
      roll_call_(post, placement, Topic::claims_roll),
      redo_(redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    taken_.emplace(in.text());
    const auto key = in.fixed<std::uint64_t>();
    taken_.insert(granted_before_[key] = in.text());
  }
}

void NameRegistry::claim(std::uint64_t key, const std::string& name, std::uint64_t named_ticks,
                         NodeId lowest_member) {
  if (grants_.size() == kMaxNames || !grants_.try_emplace(key).second) return;
  ++unheard_;
  unsent_.push_back({name, key, named_ticks, lowest_member});
}

void NameRegistry::send_claims() {
  for (const auto& [name, key, named_ticks, lowest_member] : std::exchange(unsent_, {})) {
    ByteWriter& out = compose(post_, Topic::claim);
    out.text(name);
    out.fixed(key);
    out.id(lowest_member);
    encode(clock_.at(named_ticks), out);
    post_.route(NodeId{0}, out.view());
  }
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
  const Claim claim{in.fixed<std::uint64_t>(), placement_.read_rank(in), decode_run_time(in)};
  if (const auto before = granted_before_.find(claim.key); before != granted_before_.end()) {
    return grant(claim, before->second);
  }
  const RunTime until = claim.named + kAtOneTimeNs;
  Hearing& hearing = hearings_.try_emplace(name, Hearing{post_.now(), until}).first->second;
  hearing.until = std::min(hearing.until, until);
  hearing.claims.push_back(claim);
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

void NameRegistry::decide(const std::string& wanted, const Hearing& hearing) {
  const auto is_due = [&](const Claim& claim) { return claim.named <= hearing.until; };
  const bool alone = take(wanted) && std::ranges::count_if(hearing.claims, is_due) == 1;
  std::vector<std::pair<Claim, std::string>> granted;
  ByteWriter out;
  for (const Claim& claim : hearing.claims) {
    const std::string marked = joined_name(wanted, fmt::format("rank{}", raw(claim.lowest_member)));
    granted.emplace_back(claim, alone && is_due(claim) ? wanted : take(marked) ? marked : "");
    out.text(wanted);
    out.fixed(claim.key);
    out.text(granted.back().second);
  }
  redo_.write(out.view(), [&] { return redo_.contents().append(out.view()); });
  for (const auto& [claim, name] : granted) grant(claim, name);
}

void NameRegistry::end_hearings(Nanos patience_ns) {
  const RunTime heard = roll_call_.heard_from_all();
  std::optional<RunTime> needed;
  std::erase_if(hearings_, [&](const auto& entry) {
    const auto& [wanted, hearing] = entry;
    if (hearing.until > heard && post_.now() - hearing.began < patience_ns) {
      needed = std::min(needed.value_or(hearing.until), hearing.until);
      return false;
    }
    return decide(wanted, hearing), true;
  });
  if (needed) roll_call_.ask(placement_.world().members, *needed);
}

void NameRegistry::advance(bool ended) {
  // First, since this agent's own claims come to it as messages too.
  if (!hearings_.empty()) end_hearings(ended ? kLongestLastHearingNs : kLongestHearingNs);
  send_claims();
  roll_call_.on_told(clock_.horizon());
}

}  // namespace lastin::agent
