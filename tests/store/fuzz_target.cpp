#include "fuzz_target.h"

#include <sys/socket.h>

#include "fake_disk.h"
#include "net/stream.h"
#include "record/batch.h"
#include "store/census.h"
#include "store/collector.h"
#include "store/leftover.h"
#include "store/rows.h"
#include "store/writer.h"

namespace lastin {
namespace {

enum Kind : char { kRequest, kReply, kLeftover, kRow, kStream, kKinds };

constexpr LocalTime kFuzzTime{kSecond};
constexpr LogId kLog{RunId{1}, BarrierId{2}};
const std::vector<std::string> kHosts{"a", "b", "c"};

RunInfo run_info() { return {kLog.run, "run", 5, 2, {{"host", NodeSet::of_range({}, NodeId{1})}}}; }
Log the_log() { return {kLog, {"step", {}, {}, Generation{1020}}, place(kLog, kHosts)}; }

Write write_of(std::uint64_t first) {
  const std::vector<Record> records{{Generation{first}}, {Generation{first + 1}}};
  return {{{run_info()}},
          {{the_log(),
            {{EntryKind::batch, Generation{first}, 2, encode_batch(records)},
             {EntryKind::dropped, Generation{first + 2}, 1, "why"}}}},
          Pulse{kLog.run, {}, {{kLog.barrier, {}, NodeSet::of_range({}, NodeId{7})}}}};
}

struct SmallCollector {
  SmallCollector() { take(write_of(1020)); }
  Reply take(const Request& request) {
    Reply reply = is_query(request) ? collector.query(request, disk)
                                    : collector.serve({&request, 1}, kFuzzTime)[0];
    collector.tidy(kFuzzTime);
    return decode_reply(encode(reply));
  }

  store_sim::FakeDisk disk;
  Collector collector{disk, {kFormatVersion, Slot{0}, kReplicas, "a"}, Incarnation{1}, kFuzzTime};
};

void take_reply(const Reply& reply) {
  // Channels refuse these.
  if (reply.standing.incarnations.size() != kReplicas || reply.standing.slot == Slot{0}) return;
  const Slot slot = reply.standing.slot;
  SmallCollector small;
  Writer writer(write_of(1020), kReplicas);
  Census census(the_log());
  for (LocalTime now = kFuzzTime; now < kFuzzTime + 3 * kSecond; now = now + kSecond) {
    if (small.collector.ask(slot, now)) small.collector.on_reply(slot, reply, now);
    small.collector.tidy(now);
    if (writer.ask(slot, now)) writer.on_reply(slot, reply, now);
    census.add(reply, reply.find(kLog));
  }
}

// As damage that happens to keep its checksum.
void take_row(std::string_view bytes) {
  SmallCollector small;
  small.take(write_of(1023));
  for (const Row& row : small.disk.scan("", "~")) {
    small.disk.put(row.key, with_checksum(row.key, bytes));
    answer(Archive(small.disk), Read{{{kLog, {}, Generation{2000}}}});
    answer(Archive(small.disk), List{kLog.run});
    small.disk.roll_back();
  }
}

void take_stream(std::string_view bytes) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
  const Fd stranger(ends[1]);
  Stream server(Fd(ends.front()), Stream::Role::server, "the key", 1000);
  checked(write(stranger.get(), bytes.data(), bytes.size()), "write");
  if (server.pump() || server.trusted()) std::abort();
}

}  // namespace

bool fuzz_store(std::string_view input) try {
  ByteReader in(input);
  const auto kind = static_cast<Kind>(in.u8() % kKinds);
  const std::string_view bytes = in.rest();
  if (kind == kRequest) SmallCollector().take(decode_request(bytes));
  if (kind == kReply) take_reply(decode_reply(bytes));
  if (kind == kRow) take_row(bytes);
  if (kind == kStream) take_stream(bytes);
  if (kind == kLeftover) {
    Writer writer(
        decode_leftover(std::string(kLeftoverMagic) + with_checksum(kLeftoverMagic, bytes)),
        kReplicas);
    writer.ask(Slot{0}, kFuzzTime);
  }
  return true;
} catch (const Malformed&) {
  return false;
} catch (const BadInput&) {
  return false;
} catch (const StreamError&) {
  return false;
}

std::vector<std::string> fuzz_store_seeds() {
  std::vector<std::string> seeds;
  const auto add = [&](Kind kind, std::string_view bytes) {
    seeds.push_back(char{kind} + std::string(bytes));
  };
  SmallCollector small;
  for (const Request& request : std::vector<Request>{
           write_of(1023), Read{{{kLog, {}, Generation{2000}}}}, List{}, List{kLog.run},
           Summaries{kLog, {}, 2}, Changes{Slot{1}, Incarnation{9}}, Inspect{},
           Write{{{run_info(), "note", true}}}}) {
    add(kRequest, encode(request));
    Reply reply = small.take(request);
    reply.standing = {Slot{1}, {Incarnation{1}, Incarnation{9}, {}}, true, 7, "b"};
    add(kReply, encode(reply));
    for (const Row& row : small.disk.scan("", "~"))
      add(kRow, *without_checksum(row.key, row.value));
  }
  add(kLeftover, encode(write_of(1020)));
  add(kStream,
      "lastin1?" + std::string(32, 'n') + std::string("\x10\0\0\0", 4) + std::string(15, 't'));
  return seeds;
}

}  // namespace lastin

// libFuzzer may start with no corpus: the first byte picks a seed, which the rest is laid over.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::vector<std::string> seeds = lastin::fuzz_store_seeds();
  if (size == 0) return 0;
  std::string input = data[0] < seeds.size() ? seeds[data[0]] : "";
  input.resize(std::max(input.size(), size - 1));
  for (std::size_t at = 1; at < size; ++at) input[at - 1] ^= static_cast<char>(data[at]);
  lastin::fuzz_store(input);
  return 0;
}
