#include "mpi/registry.h"

#include <fmt/format.h>

namespace lastin::mpi {
namespace {

constexpr Nanos kHearingNs = 200 * kMilli;
constexpr std::size_t kMaxNames = 65'536;

}  // namespace

void Registry::claim(const Communicator& communicator) {
  ByteWriter& out = compose(post_, Note::claim);
  out.text(communicator.own_name);
  out.id(post_.self());
  out.text(communicator.made_name);
  post_.route(NodeId{0}, out.view());
}

void Registry::on_claim(ByteReader& in) {
  Hearing& hearing =
      hearings_.try_emplace(std::string(in.text()), Hearing{post_.now() + kHearingNs})
          .first->second;
  hearing.claims.push_back({in.node(), std::string(in.text())});
}

bool Registry::take(const std::string& name) {
  const bool ours = name == "world" || name.starts_with("world.");
  return !ours && taken_.size() < kMaxNames && taken_.insert(name).second;
}

void Registry::on_timer(LocalTime now) {
  std::erase_if(hearings_, [&](const auto& entry) {
    const auto& [wanted, hearing] = entry;
    if (now < hearing.ends) return false;
    const bool alone = take(wanted) && hearing.claims.size() == 1;
    for (const auto& [root, made_name] : hearing.claims) {
      const std::string marked = joined_name(wanted, fmt::format("rank{}", raw(root)));
      ByteWriter& out = compose(post_, Note::grant);
      out.fixed(BarrierId{hash_name(made_name)});
      out.text(wanted);
      out.text(alone ? wanted : take(marked) ? marked : made_name);
      post_.route(root, out.view());
    }
    return true;
  });
}

}  // namespace lastin::mpi
