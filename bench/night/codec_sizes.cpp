// The size and speed of the batch codec and the summaries, on a synthetic night and solver.
#include <fmt/format.h>

#include <chrono>

#include "record/batch.h"
#include "record/batch_builder.h"
#include "store/log/summary.h"
#include "synthetic_night.h"
#include "synthetic_solver.h"

namespace lastin::bench {
namespace {

constexpr std::size_t kRecords = 262'144;

template <class Work>
double millions_a_second(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  return kRecords / took.count() / 1e6;
}

void batches(std::span<const Record> records, std::size_t size) {
  std::vector<std::string> encoded;
  const double in = millions_a_second([&] {
    for (std::size_t i = 0; i < kRecords; i += size) {
      encoded.push_back(encode_batch(records.subspan(i, size)));
    }
  });
  const auto out = [&](Detail detail) {
    return millions_a_second([&] {
      for (const std::string& bytes : encoded) decode_batch(bytes, detail);
    });
  };
  double bytes = 0;
  for (const std::string& batch : encoded) bytes += static_cast<double>(batch.size());
  fmt::print(
      "batches of {:>3}: {:5.1f} bytes a record; million records/s: {:.2f} in, {:.2f} out, "
      "{:.2f} out without chains\n",
      size, bytes / kRecords, in, out(Detail::with_chains), out(Detail::without_chains));
}

void summaries(std::span<const Record> records) {
  for (std::uint8_t level = 0; level < 3; ++level) {
    double bytes = 0;
    const double in = millions_a_second([&] {
      for (Block block{level, 0}; raw(block.first()) < kRecords; ++block.index) {
        Summary summary(block);
        for (const Record& one : records.subspan(raw(block.first()), block.size()))
          summary.add(one);
        bytes += static_cast<double>(summary.encode().size());
      }
    });
    fmt::print("summaries, level {}: {:.2f} bytes a record; {:.2f} million records/s in\n", level,
               bytes / kRecords, in);
  }
}

// In hand-overs of 1,024, made just before, as an agent's are.
void columns(const SolverShape& shape) {
  constexpr std::size_t kRows = 8 * kRecords;
  SyntheticSolver solver(shape);
  const auto timed = [](double& each_ns, auto work) {
    each_ns += 1e3 / millions_a_second(work) * kRecords / kRows;
  };
  double gather_ns = 0, encode_ns = 0, decode_ns = 0, summary_ns = 0, bytes = 0;
  BatchBuilder builder;
  Summary summary({1, 0});
  for (std::size_t done = 0; done < kRows; done += 1024) {
    RecordColumns columns = solver.next(1024);
    timed(gather_ns, [&] { builder.add(columns, 0, columns.size()); });
    if (!builder.full()) continue;
    std::string batch;
    timed(encode_ns, [&] {
      batch = encode_columns(builder.columns());
      builder.clear();
    });
    timed(decode_ns, [&] { columns = decode_columns(batch, Detail::for_summary); });
    timed(summary_ns, [&] {
      summary.add(columns, columns.first);
      if (summary.covered() < summary.block.size()) return;
      bytes += static_cast<double>(summary.encode().size());
      summary = Summary({1, summary.block.index + 1});
    });
    bytes += static_cast<double>(batch.size());
  }
  fmt::print(
      "{} ranks, {:.0f}% tied: {:.2f} bytes a generation; ns: {:.1f} to gather, {:.1f} to "
      "encode, {:.1f} to decode, {:.1f} to summarise\n",
      shape.ranks, 100 * shape.tied_share, bytes / kRows, gather_ns, encode_ns, decode_ns,
      summary_ns);
}

}  // namespace
}  // namespace lastin::bench

int main() {
  using namespace lastin::bench;
  fmt::print("A solver, in batches of {}:\n", lastin::kBatchRows);
  columns({});
  columns({.ranks = 4096, .tied_share = 0.9});
  for (const bool worst : {false, true}) {
    fmt::print("{}\n", worst ? "A delay in every step, on any node:" : "The usual night:");
    SyntheticNight night({.delayed_share = worst ? 1 : 0.05, .even = worst});
    std::vector<lastin::Record> records(kRecords);
    for (lastin::Record& record : records) record = night.next();
    for (const std::size_t size : {1, 4, 8, 256}) batches(records, size);
    summaries(records);
  }
}
