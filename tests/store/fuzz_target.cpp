#include "fuzz_target.h"

#include <sys/socket.h>

#include "fake_disk.h"
#include "net/stream.h"
#include "os/small_file.h"
#include "record/batch.h"
#include "record/batch_builder.h"
#include "store/collector/collector.h"
#include "store/collector/rows.h"
#include "store/reader/job_store.h"
#include "store/reader/quorum.h"
#include "store/writer/spool.h"
#include "store/writer/writer.h"

namespace lastin {
namespace {

enum Kind : char {
  kRequest,
  kReply,
  kSpool,
  kRow,
  kStream,
  kBatch,
  kSummary,
  kTotals,
  // The files of a job's folder.
  kManifest,
  kAddition,
  kStatus,
  kFrame,
  kKinds
};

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
          Heartbeat{kLog.run, {}, {{kLog.barrier, {}, NodeSet::of_range({}, NodeId{7})}}}};
}

struct SmallCollector {
  SmallCollector() { take(write_of(1020)); }
  Reply take(const Request& request) {
    Reply reply = is_query(request) ? collector.query(request, disk)
                                    : collector.serve({&request, 1}, kFuzzTime)[0];
    collector.maintain([&] { return kFuzzTime; });
    return decode_reply(encode(reply));
  }

  store_sim::FakeDisk disk;
  Collector collector{disk, {kFormatVersion, Slot{0}, kReplicas, "a"}, Incarnation{1}, kFuzzTime};
};

void take_reply(const Reply& reply) {
  // Channels refuse these.
  if (reply.state.incarnations.size() != kReplicas || reply.state.slot == Slot{0}) return;
  const Slot slot = reply.state.slot;
  SmallCollector small;
  Writer writer(write_of(1020), kReplicas);
  Quorum quorum(the_log());
  for (LocalTime now = kFuzzTime; now < kFuzzTime + 3 * kSecond; now = now + kSecond) {
    if (small.collector.ask(slot, now)) small.collector.on_reply(slot, reply, now);
    small.collector.maintain([&] { return now; });
    if (writer.ask(slot, now)) writer.on_reply(slot, reply, now);
    quorum.add(reply, reply.find(kLog));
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

// Its files have been damaged in ways that keep their checksums.
class SmallJob {
 public:
  SmallJob() {
    std::filesystem::create_directories(folder_.dir);
    put_file(folder_.dir / "run", with_checksum("run", manifest()));
    put_file(folder_.disk(kSlot), first_frame());
  }
  ~SmallJob() { std::filesystem::remove_all(folder_.dir); }

  static std::string manifest() { return codec::encode(RunFacts{run_info()}) + '\0'; }
  static std::string changes() {
    ByteWriter out;
    out.u8(0);
    for (const Row& row : SmallCollector().disk.scan("", "~")) {
      out.u8(0);
      out.text(row.key);
      out.text(row.value);
    }
    return out.str();
  }
  static std::string index() {
    const std::string file = first_frame();
    ByteWriter out;
    out.u8(1);
    for (const Row& row : SmallCollector().disk.scan("", "~")) {
      out.varint(0);
      out.text(row.key);
      out.varint(file.find(row.value));
      out.varint(row.value.size());
    }
    return out.str();
  }

  // Whether it was read with no problem.
  bool take(Kind kind, std::string_view bytes) {
    ByteWriter status;
    status.text(with_checksum("status", bytes));
    if (kind == kManifest) put_file(folder_.dir / "run", with_checksum("run", bytes));
    if (kind == kAddition)
      put_file(folder_.dir / "collector-0.added-1", with_checksum("added", bytes));
    if (kind == kStatus) put_file(folder_.dir / "collector-0.status", status.view());
    if (kind == kFrame) put_file(folder_.disk(kSlot), with_frame(first_frame(), bytes));
    JobStore store(folder_);
    store.query(kSlot, List{kLog.run});
    const Reply reply = store.query(kSlot, Read{{{kLog, {}, Generation{2000}}}});
    return reply.problem.empty() && reply.find(kLog) != nullptr &&
           (kind != kStatus || folder_.status(kSlot));
  }

 private:
  static constexpr Slot kSlot{0};

  static std::string with_frame(const std::string& file, std::string_view frame) {
    const std::string sealed = with_checksum(std::to_string(file.size()), frame);
    ByteWriter length;
    length.fixed(static_cast<std::uint32_t>(sealed.size()));
    return file + length.str() + sealed;
  }
  static std::string first_frame() { return with_frame(std::string(16, '\0'), changes()); }

  JobFolder folder_{std::filesystem::temp_directory_path() /
                    ("lastin-fuzz-" + std::to_string(getpid()))};
};

std::string seed_batch(bool of_steps) {
  RecordColumns columns{.first = Generation{1020},
                        .places = {{Label("a long call path"), 5, 9}, {}}};
  columns.resize(20);
  columns.op_ns.resize(20, 96);
  columns.tie_ranges.resize(20);
  columns.tie_ranges[2] = 1;
  columns.ties = {{1, 3}};
  for (std::uint32_t row = 0; row < 20; ++row) {
    columns.triggered_ns[row] = 64LL * row * row;
    columns.place[row] = row % 2;
  }
  for (std::uint64_t row = 0; of_steps && row < 20; ++row) {
    columns.steps.emplace_back(Generation{3 * row}, Generation{3 * row + 2});
    columns.places[row % 2].call = Label("main > MPI_Barrier");
    columns.places[row % 2].steps_of = Label("world");
  }
  Record& record = columns.walked.emplace_back(columns.records(1, 2)[0]);
  record.cause = Cause{.op_id = OpId{4}, .stack = {Label("write", "io.c:3")}};
  record.other_causes = {*record.cause};
  if (of_steps) record.step.value().grown = {{Label("solve > MPI_Allreduce"), 9, 3, 900, 300}};
  BatchBuilder builder;
  builder.add(columns, 0, columns.size());
  return encode_columns(builder.columns());
}

// As a collector summarises it, and a reader shows it.
Summary take_batch(std::string_view bytes) {
  const RecordColumns brief = decode_columns(bytes, Detail::for_summary);
  Summary summary(Block::holding(brief.first, 1));
  summary.add(brief, brief.first);
  const RecordColumns whole = decode_columns(bytes);
  whole.read(0, whole.size(), Detail::with_chains, [](const Record& record) { is_slow(record); });
  return Summary::decode(summary.encode());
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
  if (kind >= kManifest) return SmallJob().take(kind, bytes);
  if (kind == kRequest) SmallCollector().take(decode_request(bytes));
  if (kind == kReply) take_reply(decode_reply(bytes));
  if (kind == kRow) take_row(bytes);
  if (kind == kStream) take_stream(bytes);
  if (kind == kBatch) take_batch(bytes);
  if (kind == kSummary) Summary::decode(bytes).merge(Summary::decode(bytes));
  if (kind == kTotals) encode_totals(decode_totals(bytes));
  if (kind == kSpool) {
    Writer writer(decode_spool(std::string(kSpoolMagic) + with_checksum(kSpoolMagic, bytes)),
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
    reply.state = {Slot{1}, {Incarnation{1}, Incarnation{9}, {}}, true, 7, "b"};
    add(kReply, encode(reply));
    for (const Row& row : small.disk.scan("", "~"))
      add(kRow, *without_checksum(row.key, row.value));
  }
  for (const bool of_steps : {false, true}) add(kBatch, seed_batch(of_steps));
  add(kSummary, take_batch(seed_batch(false)).encode());
  TotalsWindow window{0, kSecond, {Label("op")}, {{{}, 0, 3, 500'000}, {NodeId{1}}}};
  add(kTotals, encode_totals(window).at(0));
  window.spreads_ns = {900};
  add(kTotals, encode_totals(window).at(0));
  window.path = {"step", Generation{7}, 20, {PathKind::op}, {{{}, 0, 3, 500'000, 4000, 9000}}};
  add(kTotals, encode_totals(window).at(0));
  add(kManifest, SmallJob::manifest());
  add(kAddition, encode(write_of(1023)));
  add(kStatus, std::string(8, '\x7f') + encode(small.take(Inspect{})));
  add(kFrame, SmallJob::changes());
  add(kFrame, SmallJob::index());
  add(kSpool, encode(write_of(1020)));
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
