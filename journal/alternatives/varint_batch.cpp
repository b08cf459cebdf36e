// The design that lost in journal/batch-codec.md: whole bytes, deltas and a table of labels, with
// the rest left to zstd. Only the encoder was written, since size and its speed decided.
//
//   g++ -std=c++20 -O2 -Isrc -Ibench/night journal/alternatives/varint_batch.cpp
//       bench/night/synthetic_night.cpp src/record/*.cpp -lfmt -lzstd
#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "record/batch.h"
#include "synthetic_night.h"

using namespace lastin;

std::string encode_varints(std::span<const Record> records) {
  ByteWriter out;
  std::vector<Label> labels;
  const auto label = [&](const Label& one) {
    const auto index = static_cast<std::size_t>(std::ranges::find(labels, one) - labels.begin());
    out.varint(index);
    if (index < labels.size()) return;
    labels.push_back(one);
    out.text(one.name());
    out.text(one.source());
  };
  const auto delta = [&](auto value, Nanos& last) {
    out.zigzag(static_cast<Nanos>(value) - last);
    last = static_cast<Nanos>(value);
  };
  Nanos now = 0, usual = 0, op_id = 0, event = 0, crossed = 0;
  out.id(records[0].generation);
  out.varint(records.size());
  for (const Record& record : records) {
    out.u8(!!record.usual_ns | !!record.margin_ns << 1 | !!record.waited_on << 2 |
           !!record.cause << 3 | record.chains.size() << 4);
    if (record.usual_ns) delta(*record.usual_ns, usual);
    out.zigzag(record.duration_ns - usual);
    now += record.duration_ns;
    delta(record.triggered_ns, now);
    out.id(record.ready_last);
    record.ties.encode(out);
    out.varint(record.error_ns);
    if (record.margin_ns) out.zigzag(*record.margin_ns);
    if (const auto& arrival = record.waited_on) {
      out.id(arrival->node);
      label(arrival->op);
      delta(arrival->op_id, op_id);
      delta(arrival->precondition, event);
      out.zigzag(arrival->ready_ns - now);
      out.id(arrival->held_by);
      out.varint(arrival->held_ns);
    }
    if (const auto& cause = record.cause) {
      out.id(cause->kind);
      out.id(cause->node);
      if (cause->kind == CauseKind::message) out.id(cause->peer);
      label(cause->op);
      out.varint(cause->typical_ns);
      out.varint(cause->excess_ns());
      out.varint(cause->link ? *cause->link + 1 : 0);
    }
    for (const Chain& chain : record.chains) {
      out.varint(chain.links.size() << 2 | !!chain.fold << 1 | !!chain.continues_in);
      for (const Link& link : chain.links) {
        out.u8(raw(link.delayed_by) | link.unusual << 3 | !!link.typical_ns << 4 |
               !!link.crossed << 5 | !link.stalls.empty() << 6);
        out.id(link.node);
        label(link.op);
        delta(link.op_id, op_id);
        if (link.typical_ns) out.varint(*link.typical_ns);
        out.zigzag(link.duration_ns - link.typical_ns.value_or(0));
        out.varint(link.wait_ns);
        if (link.crossed) {
          label(link.crossed->barrier);
          delta(link.crossed->generation, crossed);
        }
        // Stalls, folds and continuations are rare, and left out in this design's favour.
      }
    }
  }
  return out.str();
}

std::size_t compressed(const std::string& bytes) {
  static ZSTD_CCtx* const context = ZSTD_createCCtx();
  std::string out(ZSTD_compressBound(bytes.size()), '\0');
  return ZSTD_compressCCtx(context, out.data(), out.size(), bytes.data(), bytes.size(), 3);
}

int main() {
  bench::SyntheticNight night({});
  std::vector<Record> records(262'144);
  for (Record& record : records) record = night.next();
  const auto count = static_cast<double>(records.size());
  for (const std::size_t size : {4, 8, 256}) {
    for (const auto encode : {encode_varints, encode_batch}) {
      std::vector<std::string> batches;
      const auto start = std::chrono::steady_clock::now();
      for (std::size_t i = 0; i < records.size(); i += size) {
        batches.push_back(encode(std::span(records).subspan(i, size)));
      }
      const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
      std::size_t plain = 0, each = 0, rows = 0;
      std::string row;
      for (const std::string& batch : batches) {
        plain += batch.size();
        each += compressed(batch);
        if ((row += batch).size() >= 65'536) rows += compressed(std::exchange(row, {}));
      }
      fmt::print("{:7} {:3}: plain {:5.1f}, zstd each {:5.1f}, zstd rows {:5.1f}, {:.2f} M/s\n",
                 encode == encode_batch ? "bits" : "varints", size, plain / count, each / count,
                 (rows + compressed(row)) / count, count / took.count() / 1e6);
    }
  }
}
