#include "replay/truth.h"

#include <fmt/format.h>
#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace lastin {
namespace {

std::string quoted(const std::string& text) {
  rapidjson::StringBuffer buffer;
  rapidjson::Writer(buffer).String(text.data(), static_cast<rapidjson::SizeType>(text.size()));
  return {buffer.GetString(), buffer.GetSize()};
}

}  // namespace

TruthWriter::TruthWriter(const Workload& workload, const std::filesystem::path& file)
    : path_(file), out_(file, std::ios::app) {
  if (!out_) {
    throw BadInput(fmt::format("cannot write {}: {}; give --truth another file", file.string(),
                               std::strerror(errno)));
  }
  for (const WorkloadBarrier& barrier : workload.barriers) {
    logs_.push_back({lastin::quoted(barrier.name), size_of(barrier.members)});
  }
}

void TruthWriter::add(const TrueArrival& arrival) {
  Log& log = logs_[arrival.barrier];
  const std::size_t index = arrival.generation - log.first_open;
  if (index == log.open.size()) log.open.emplace_back();
  Open& open = log.open.at(index);

  const std::size_t kept = std::min<std::size_t>(open.arrivals, kKept);
  const auto insert = [&](Latest& latest, Nanos time_ns) {
    std::pair entry(time_ns, arrival.node);
    if (kept == kKept && entry <= latest.back()) return;
    for (std::size_t i = 0; i < kept; ++i) {
      if (entry > latest[i]) std::swap(entry, latest[i]);
    }
    if (kept < kKept) latest[kept] = entry;
  };
  insert(open.ready, arrival.ready_ns);
  insert(open.returned, arrival.returned_ns);
  if (++open.arrivals < log.members) return;
  write(log);
  log.open.pop_front();
  ++log.first_open;
}

void TruthWriter::wipe_once() {
  std::error_code not_a_plain_file;
  if (!std::exchange(wiped_, true)) std::filesystem::resize_file(path_, 0, not_a_plain_file);
}

void TruthWriter::write(const Log& log) {
  wipe_once();
  std::string line =
      fmt::format(R"({{"barrier":{},"generation":{})", log.quoted_name, log.first_open);
  const auto append = [&](std::string_view key, const Latest& latest) {
    fmt::format_to(std::back_inserter(line), R"(,"{}":[)", key);
    for (std::size_t i = 0; i < std::min<std::size_t>(log.members, kKept); ++i) {
      const auto [time_ns, node] = latest[i];
      fmt::format_to(std::back_inserter(line), "{}[{},{}]", i == 0 ? "" : ",", node, time_ns);
    }
    line += ']';
  };
  const Open& open = log.open.front();
  append("ready", open.ready);
  if (open.returned.front().first > 0) append("returned", open.returned);
  out_ << line << "}\n";
}

void TruthWriter::close() {
  wipe_once();
  out_.close();
  if (!out_) {
    throw std::runtime_error(
        fmt::format("could not write all of {}; is its disk full?", path_.string()));
  }
}

}  // namespace lastin
