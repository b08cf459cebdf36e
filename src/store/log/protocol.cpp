#include "store/log/protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "store/log/codec.h"

namespace lastin {

auto fields(codec::Is<CollectorState> auto& v) {
  return std::tie(v.slot, v.incarnations, v.caught_up, v.heard, v.host, v.twins);
}
auto fields(codec::Is<Parcel> auto& v) { return std::tie(v.log, v.entries); }
auto fields(codec::Is<Waiting> auto& v) { return std::tie(v.barrier, v.open, v.missing); }
auto fields(codec::Is<Heartbeat> auto& v) { return std::tie(v.run, v.node, v.waiting, v.silent); }
auto fields(codec::Is<Write> auto& v) { return std::tie(v.runs, v.parcels, v.heartbeat); }
auto fields(codec::Is<ReadRange> auto& v) { return std::tie(v.log, v.from, v.end); }
auto fields(codec::Is<Read> auto& v) { return std::tie(v.ranges); }
auto fields(codec::Is<List> auto& v) { return std::tie(v.run, v.orphans); }
auto fields(codec::Is<Summaries> auto& v) { return std::tie(v.log, v.first, v.count); }
auto fields(codec::Is<Changes> auto& v) {
  return std::tie(v.asker, v.incarnation, v.asked, v.after);
}
auto fields(codec::Is<Inspect> auto& /*v*/) { return std::tie(); }
auto fields(codec::Is<Slice> auto& v) { return std::tie(v.log, v.extent, v.entries, v.damaged_at); }
auto fields(codec::Is<Sighting> auto& v) { return std::tie(v.log, v.extent); }
auto fields(codec::Is<HeardHeartbeat> auto& v) { return std::tie(v.heartbeat, v.age_ns); }
auto fields(codec::Is<Health> auto& v) {
  return std::tie(v.runs, v.logs, v.disk_bytes, v.logs_behind, v.damaged_spots,
                  v.generations_stored, v.entries_repaired, v.syncs, v.disk_failures);
}
auto fields(codec::Is<Reply> auto& v) {
  return std::tie(v.state, v.problem, v.runs, v.slices, v.summaries, v.cursor, v.more, v.heartbeats,
                  v.health, v.orphans);
}

void check(const CollectorState& state) {
  const std::size_t slots = state.incarnations.size();
  if (raw(state.slot) >= slots || slots > kMaxSlots) throw Malformed("a slot is out of range");
}

namespace {

constexpr BarrierId kOrigin{~0ULL};

template <class Message>
std::string encode_message(const Message& message) {
  ByteWriter out;
  out.u8(kProtocolVersion);
  codec::put(out, message);
  return out.str();
}

ByteReader past_version(std::string_view bytes) {
  ByteReader in(bytes);
  if (const std::uint8_t version = in.u8(); version != kProtocolVersion) {
    throw Malformed(fmt::format("it is in protocol version {}, and this lastin speaks {}", version,
                                kProtocolVersion));
  }
  return in;
}

}  // namespace

bool CollectorState::counts_with(const CollectorState& other) const {
  const auto agree_on = [&](Slot of) {
    return incarnations[raw(of)] == other.incarnations[raw(of)];
  };
  return caught_up && other.caught_up && slot != other.slot &&
         ((twins | other.twins) == 0 || is_needed() || other.is_needed()) &&
         incarnations.size() == other.incarnations.size() && agree_on(slot) && agree_on(other.slot);
}

bool CollectorState::counts_with(const CollectorState& other, const Log& log) const {
  const auto allows = [&](const std::vector<std::string>& hosts) {
    return hosts.empty() || hosts[raw(slot)] != hosts[raw(other.slot)] ||
           count_hosts(log.replicas, hosts) == 1;
  };
  // Only one of the two may know yet that they share a machine.
  return counts_with(other) && allows(slot_hosts) && allows(other.slot_hosts);
}

bool CollectorState::sure_of(const Log& log) const {
  return caught_up &&
         std::ranges::all_of(log.replicas, [&](Slot of) { return (heard >> raw(of) & 1) != 0; });
}

bool CollectorState::sure_of_all() const {
  return caught_up && static_cast<std::size_t>(std::popcount(heard)) == incarnations.size();
}

std::uint64_t Heartbeat::origin() const {
  return !waiting.empty() && waiting.back().barrier == kOrigin ? raw(waiting.back().open) : 0;
}

void Heartbeat::set_origin(std::uint64_t origin) {
  waiting.push_back({kOrigin, Generation{origin}});
}

const Slice* Reply::find(LogId log) const {
  const auto found = std::ranges::find(slices, log, [](const Slice& s) { return s.log.id; });
  return found == slices.end() ? nullptr : &*found;
}

bool Reply::shows_damage() const {
  return !problem.empty() || !orphans.empty() ||
         std::ranges::any_of(slices, [](const Slice& s) { return s.damaged_at.has_value(); });
}

bool is_query(const Request& request) {
  return std::holds_alternative<Read>(request) || std::holds_alternative<List>(request) ||
         std::holds_alternative<Summaries>(request);
}

std::string encode(const Request& request) { return encode_message(request); }
Request decode_request(std::string_view bytes) {
  return codec::decode<Request>(past_version(bytes).rest());
}

// The hosts come last, and only if there are any, so that other replies are as version 0.1 had
// them.
std::string encode(const Reply& reply) {
  const std::vector<std::string>& hosts = reply.state.slot_hosts;
  return encode_message(reply) +
         (hosts.empty() ? "" : codec::encode(hosts) + codec::encode(reply.elsewhere));
}

Reply decode_reply(std::string_view bytes) {
  ByteReader in = past_version(bytes);
  Reply reply;
  codec::get(in, reply);
  if (in.done()) return reply;
  codec::get(in, reply.state.slot_hosts);
  reply.elsewhere = codec::decode<std::vector<Sighting>>(in.rest());
  if (reply.state.slot_hosts.size() != reply.state.incarnations.size()) {
    throw Malformed("it names another number of hosts than of slots");
  }
  return reply;
}

}  // namespace lastin
