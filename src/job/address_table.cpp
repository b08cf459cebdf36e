#include "job/address_table.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "clock/calendar.h"
#include "net/datagram.h"
#include "net/sodium.h"

namespace lastin {
namespace {

void encode_addresses(ByteWriter& out, const std::vector<sockaddr_in>& addresses) {
  out.varint(addresses.size());
  for (const sockaddr_in& address : addresses) {
    out.fixed(address.sin_addr);
    out.fixed(address.sin_port);
  }
}

void append_addresses(ByteReader& in, std::vector<sockaddr_in>& addresses) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto host = in.fixed<in_addr>();
    addresses.push_back({AF_INET, in.fixed<in_port_t>(), host});
  }
}

void check_placement(const RunInfo& run) {
  NodeSet placed;
  std::size_t count = 0;
  for (const HostInfo& host : run.hosts) {
    if (host.nodes.empty()) throw Malformed("a host of the address table has no node");
    placed.add(host.nodes);
    count += host.nodes.size();
  }
  if (count == 0 || count != run.nodes ||
      placed != NodeSet::of_range(NodeId{0}, NodeId{run.nodes - 1})) {
    throw Malformed("the address table does not put each node on one host");
  }
}

// Collectors are left out, since machines may know them by different names.
std::uint64_t hash_of(const Offer& offer, const RunSettings& settings, std::uint32_t parties) {
  return hash_name(fmt::format("{} {} {} {} {} {} {}", kWireVersion, offer.job_hash, parties,
                               settings.profile || offer.gave_up_store, settings.collectors.size(),
                               settings.tie_ns, settings.fan_in));
}

// The first party among those whose settings are the most common, and their hash.
std::pair<std::uint32_t, std::uint64_t> most_usual(const Entries& offers) {
  const auto hash_in = [](const std::string& offer) {
    return ByteReader(offer).fixed<std::uint64_t>();
  };
  std::unordered_map<std::uint64_t, std::size_t> counts;
  for (const auto& [party, offer] : offers) ++counts[hash_in(offer)];
  const auto usual = std::ranges::max_element(
      offers, {}, [&](const auto& entry) { return counts[hash_in(entry.second)]; });
  return {usual->first, hash_in(usual->second)};
}

AddressTable assemble(const Parties::Party& self,
                      const std::map<std::uint32_t, std::string>& offers, RunInfo run,
                      std::vector<std::string>& collector_offers) {
  const auto [usual, hash] = most_usual(offers);
  AddressTable table{std::move(run)};
  std::unordered_map<std::string_view, std::size_t> hosts;
  for (std::uint32_t party = 0; party < self.count; ++party) {
    if (!offers.contains(party)) {
      throw BadInput(
          fmt::format("{} {} left before the run began; see its own error", self.noun, party));
    }
    ByteReader in(offers.at(party));
    if (in.fixed<std::uint64_t>() != hash) {
      throw BadInput(
          fmt::format("{0} {1} was started unlike {0} {2}; give all the same lastin, hosts, nodes, "
                      "workload and "
                      "flags",
                      self.noun, party, usual));
    }
    const auto [host, is_new] = hosts.emplace(in.text(), hosts.size());
    const std::string_view collector = in.text();
    if (is_new) {
      table.run.hosts.push_back({std::string(host->first)});
      collector_offers.emplace_back(collector);
    }
    append_addresses(in, table.addresses);
    const auto end = static_cast<std::uint32_t>(table.addresses.size());
    table.run.hosts[host->second].nodes.add(NodeSet::Range{table.run.nodes, end - 1});
    table.run.nodes = end;
  }
  return table;
}

}  // namespace

void AddressTable::encode(ByteWriter& out) const {
  out.id(run.id);
  out.text(run.name);
  out.zigzag(run.started_unix_ns);
  out.varint(run.hosts.size());
  for (const HostInfo& host : run.hosts) {
    out.text(host.name);
    host.nodes.encode(out);
  }
  encode_addresses(out, addresses);
  out.varint(collectors.size());
  for (const std::string& collector : collectors) out.text(collector);
}

AddressTable AddressTable::decode(ByteReader& in) {
  AddressTable table{
      {in.id<RunId>(), std::string(in.bytes(in.at_most(kMaxNameBytes))), in.zigzag()}};
  for (std::size_t left = in.count(); left > 0; --left) {
    table.run.hosts.push_back({std::string(in.text()), NodeSet::decode(in)});
  }
  append_addresses(in, table.addresses);
  table.run.nodes = static_cast<std::uint32_t>(table.addresses.size());
  check_placement(table.run);
  for (std::size_t left = in.count(); left > 0; --left) table.collectors.emplace_back(in.text());
  return table;
}

RunInfo new_run(const std::string& name) {
  if (name.size() > kMaxNameBytes) {
    throw BadInput(fmt::format("a run's name may have {} bytes; shorten it", kMaxNameBytes));
  }
  const auto now = std::chrono::system_clock::now();
  RunInfo run{.id = random_value<RunId>(),
              .name = name,
              .started_unix_ns = std::chrono::nanoseconds(now.time_since_epoch()).count()};
  // Part of the id keeps apart the runs of one second.
  if (name.empty()) {
    const std::tm local = local_calendar(std::chrono::system_clock::to_time_t(now));
    run.name = fmt::format("{:%Y%m%d-%H%M%S}-{:04x}", local, raw(run.id) >> 48);
  }
  return run;
}

AddressTable agree_on_addresses(Parties& parties, const Offer& mine, const RunSettings& settings,
                                RunInfo run,
                                const std::function<void(const AddressTable&)>& approve,
                                Deadline deadline) {
  const std::uint64_t hash = hash_of(mine, settings, parties.self().count);
  ByteWriter offer;
  offer.fixed(hash);
  offer.text(mine.host);
  offer.text(mine.collectors != nullptr ? mine.collectors->offer() : "");
  encode_addresses(offer, mine.addresses);
  const auto offers = parties.gather(offer.str(), deadline);

  // A refusal, or an empty one and then the address table.
  ByteWriter verdict;
  if (parties.self().index == 0) {
    try {
      std::vector<std::string> by_host;
      AddressTable table = assemble(parties.self(), offers, std::move(run), by_host);
      approve(table);
      if (mine.collectors != nullptr)
        table.collectors = mine.collectors->choose(table.run, by_host);
      verdict.text("");
      table.encode(verdict);
    } catch (const BadInput& refusal) {
      verdict.text(refusal.what());
    }
  }
  const std::string heard = parties.broadcast(verdict.str(), deadline);
  ByteReader in(heard);
  if (const std::string_view refusal = in.text(); !refusal.empty())
    throw BadInput(std::string(refusal));
  AddressTable table = AddressTable::decode(in);
  if (table.run.nodes < parties.self().count) throw Malformed("the address table lacks a party");
  return table;
}

}  // namespace lastin
