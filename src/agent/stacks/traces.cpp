#include "agent/stacks/traces.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "agent/stacks/real_path.h"
#include "timeline/libraries.h"

namespace lastin::agent {
namespace {

using timeline::Sample;
using timeline::SampleRing;
using timeline::SourcePlace;

// Of each of the two kinds of thread, those that stand for the most time.
constexpr std::size_t kMostUnwound = 12;
constexpr std::size_t kMostListedFrames = 16;

bool is_nameless(const SourcePlace& place) {
  return place.function.find("+0x") != std::string::npos;
}

// A handler may call MPI itself. Then the probe's frame has that library's inside it, where that of
// a stand-in for the C library has only the system's.
bool is_in_handler(const std::vector<timeline::ReturnAddress>& frames) {
  using timeline::ReturnAddress;
  const auto signal = std::ranges::find_if(frames, &ReturnAddress::at_signal);
  const auto own = std::ranges::find_if_not(frames.begin(), signal, timeline::is_system_library,
                                            &ReturnAddress::module);
  return signal != frames.end() && std::none_of(own, signal, [](const ReturnAddress& frame) {
           return timeline::file_starts_with(frame.module, {"liblastin-for-"});
         });
}

}  // namespace

Trace::Calls Trace::calls() const {
  Calls calls;
  for (std::size_t i = places.size(); i-- > first_own;) {
    // An offset names a place, and no function.
    calls.emplace_back(
        std::string_view(places[i].function).substr(0, places[i].function.find("+0x")),
        i + 1 < places.size() ? places[i + 1].line : 0);
  }
  return calls;
}

std::vector<Label> stack_of(const Trace* trace) {
  std::vector<Label> stack;
  if (trace == nullptr) return stack;
  for (const SourcePlace& place : trace->places) {
    if (stack.size() == kMostListedFrames) break;
    stack.emplace_back(std::string_view(place.function).substr(0, kMaxNameBytes), source_of(place));
  }
  return stack;
}

Samples::Samples(Rank& rank, std::uint16_t lane, const Stretch& work, Nanos typical_ns,
                 HostView& host, const RunClock& clock, bool is_call)
    : rank_(rank), host_(host), typical_ns_(typical_ns) {
  const std::uint64_t from = clock.ticks_at(work.from);
  const std::uint64_t to = clock.ticks_at(work.to);
  const timeline::Watched& watched = rank.reader().segment().watched;
  for (const SampleRing* ring : {&watched.samples, &watched.on_time}) {
    SampleTimes& times = rank.sample_times(ring == &watched.on_time);
    times.each_between(*ring, from, to, [&](std::uint64_t position, const Sample& sample) {
      const Sample::Header header = sample.header;
      if (header.lane != lane || header.in_call != is_call) return;
      const auto is_copy = [&](const Taken& one) { return one.header.ticks == header.ticks; };
      if (ring == &watched.on_time && std::ranges::any_of(taken_, is_copy)) return;
      // Looks are 3 ms apart at first, and then a part of the time so far. The last ones may show
      // only the op's usual work, which the delay has put off.
      const Nanos into_run_ns = clock.length_ns(header.ticks - from);
      const Nanos weight_ns = std::max(3 * kMilli, (into_run_ns - typical_ns) / 4 - kMilli);
      const bool last = clock.length_ns(to - header.ticks) <= typical_ns + typical_ns / 4;
      taken_.push_back({ring, position, header, last ? weight_ns / 4 : weight_ns, into_run_ns});
    });
  }
}

bool Samples::any(Sample::Kind kind) const {
  return std::ranges::any_of(taken_, [&](const Taken& one) { return one.header.kind == kind; });
}

bool Samples::overdue_by(Nanos into_run_ns) const {
  return std::ranges::any_of(taken_, [&](const Taken& one) {
    return !one.header.on_time && one.into_run_ns <= into_run_ns;
  });
}

std::vector<Trace> Samples::traces(bool workers) {
  std::vector<Trace> traces;
  for (std::size_t i = taken_.size(); i-- > 0 && traces.size() < kMostUnwound;) {
    const Sample::Header& header = taken_[i].header;
    if (header.worker == workers && !header.on_time && header.kind != Sample::Kind::none &&
        header.kind < Sample::Kind::python) {
      add_trace(taken_[i], traces);
    }
  }
  std::ranges::reverse(traces);
  return traces;
}

std::vector<Trace> Samples::sleeps() {
  std::vector<Taken> lasts;
  std::uint64_t cpu_ns = 0;
  for (const Taken& one : taken_) {
    if (one.header.worker || one.header.kind != Sample::Kind::blocked) continue;
    const std::uint64_t before_ns = std::exchange(cpu_ns, one.ring->at(one.position).file.cpu_ns);
    if (lasts.empty() || cpu_ns != before_ns) {
      lasts.push_back(one);
    } else {
      // Python's frames are known only once the run is overdue.
      const Taken earlier = std::exchange(lasts.back(), one);
      lasts.back().weight_ns += earlier.weight_ns;
      lasts.back().sampled_ns = earlier.sampled_ns + one.into_run_ns - earlier.into_run_ns;
    }
  }
  std::ranges::stable_sort(lasts, std::greater(), &Taken::weight_ns);
  std::vector<Trace> traces;
  for (const Taken& one : std::span(lasts).first(std::min(lasts.size(), kMostUnwound)))
    add_trace(one, traces);
  std::ranges::sort(traces, {}, &Trace::into_run_ns);
  return traces;
}

std::vector<Trace> Samples::running_traces() {
  std::vector<Trace> traces;
  for (const Taken& one : taken_) {
    if (!one.header.worker && one.header.kind == Sample::Kind::running) add_trace(one, traces);
  }
  std::ranges::sort(traces, {}, &Trace::into_run_ns);
  return traces;
}

std::vector<Trace> Samples::on_time_traces(std::size_t least) {
  const auto is_on_time = [](const Taken& one) { return one.header.on_time; };
  std::vector<Trace> traces;
  if (static_cast<std::size_t>(std::ranges::count_if(taken_, is_on_time)) >= least)
    traces = running_traces();
  std::erase_if(traces, [](const Trace& trace) { return !trace.on_time; });
  return traces;
}

std::optional<Trace> Samples::latest() {
  std::vector<Taken> own = taken_;
  std::erase_if(own, [](const Taken& one) {
    const Sample::Kind kind = one.header.kind;
    return one.header.worker || kind == Sample::Kind::none || kind >= Sample::Kind::python;
  });
  std::ranges::sort(own, std::greater(), &Taken::into_run_ns);
  std::vector<Trace> traces;
  for (const Taken& one : std::span(own).first(std::min(own.size(), kMostUnwound))) {
    add_trace(one, traces);
    if (!traces.empty()) return traces.front();
  }
  return std::nullopt;
}

std::optional<Trace> Samples::lasting_handler() {
  std::vector<Taken> whole = taken_;
  std::erase_if(whole, [](const Taken& one) { return one.header.kind == Sample::Kind::none; });
  if (whole.size() < 2) return std::nullopt;
  std::vector<Trace> ends;
  for (const Taken& one : {whole.front(), whole.back()}) {
    if (one.header.size > 0) add_trace(one, ends);
    if (ends.empty() || !ends.back().in_handler) return std::nullopt;
  }
  return ends.size() == 2 ? std::optional(ends.back()) : std::nullopt;
}

std::vector<FileSample> Samples::files() const {
  std::vector<FileSample> files;
  for (const Taken& one : taken_) {
    if (one.header.worker || one.header.kind >= Sample::Kind::python) continue;
    FileSample sample{one.into_run_ns};
    if (one.header.kind == Sample::Kind::blocked) {
      const Sample::File file = one.ring->at(one.position).file;
      static_assert(sizeof file.path == kMaxNameBytes + 1);
      sample.cpu_ns = file.cpu_ns;
      sample.path.assign(file.path.data(), strnlen(file.path.data(), kMaxNameBytes));
    }
    if (one.ring->holds(one.position)) files.push_back(std::move(sample));
  }
  std::ranges::sort(files, {}, &FileSample::into_run_ns);
  std::map<std::string, std::string> real_paths;
  for (FileSample& sample : files) {
    if (sample.path.empty()) continue;
    const auto [known, added] = real_paths.try_emplace(sample.path);
    if (added) known->second = real_path(sample.path);
    sample.path = known->second;
  }
  return files;
}

void Samples::add_trace(const Taken& one, std::vector<Trace>& traces) {
  Trace trace = trace_of(one);
  const bool known = trace.first_own < trace.places.size();
  if (known && one.ring->holds(one.position)) traces.push_back(std::move(trace));
}

Trace Samples::trace_of(const Taken& one) {
  Trace trace{.waits_for_thread = one.header.on_futex,
              .kind = one.header.kind,
              .weight_ns = one.weight_ns,
              .into_run_ns = one.into_run_ns,
              .sampled_ns = one.sampled_ns,
              .past_usual = one.into_run_ns > typical_ns_,
              .on_time = one.header.on_time};
  const std::vector<timeline::ReturnAddress> frames =
      host_.unwind(rank_.id(), one.ring->at(one.position));
  trace.in_handler = is_in_handler(frames);
  const auto own = std::ranges::find_if_not(frames, timeline::is_system_library,
                                            &timeline::ReturnAddress::module);
  if (own == frames.end()) return trace;
  if (own != frames.begin()) {
    const SourcePlace& called = host_.places(own[-1]).back();
    trace.waits_for_team =
        timeline::is_openmp_runtime(own[-1].module) && !called.function.starts_with("omp_get_");
    if (!is_nameless(called)) trace.places.push_back({called.function});
  }
  trace.first_own = trace.places.size();
  for (const timeline::ReturnAddress& frame : std::span(own, frames.end())) {
    if (timeline::is_openmp_runtime(frame.module) && trace.team_frames == 0) {
      trace.team_frames = trace.places.size() - trace.first_own;
    }
    if (timeline::is_system_library(frame.module)) continue;
    for (const SourcePlace& place : host_.places(frame)) {
      if (place.function == "_start") return trace;
      if (place.function == "_PyEval_EvalFrameDefault" && add_python(one, trace)) return trace;
      trace.places.push_back(place);
      if (place.function == "MAIN") return trace;
    }
    if (trace.places.size() > 4 * kMostListedFrames) break;
  }
  add_python(one, trace);
  return trace;
}

// Python's frames take the place of the interpreter's. Those that it has called come first.
bool Samples::add_python(const Taken& one, Trace& trace) const {
  const auto latest = std::find_if(taken_.rbegin(), taken_.rend(), [&](const Taken& other) {
    return other.header.kind == Sample::Kind::python && other.header.ticks <= one.header.ticks;
  });
  if (latest == taken_.rend() || one.header.worker) return false;
  const auto& bytes = latest->ring->at(latest->position).bytes;
  const std::string note(bytes.data(), std::min<std::size_t>(latest->header.size, bytes.size()));
  if (!latest->ring->holds(latest->position)) return false;
  std::erase_if(trace.places, [](const SourcePlace& place) {
    return is_nameless(place) || place.function.starts_with("_Py") ||
           place.function.starts_with("Py");
  });
  trace.places.resize(std::min(trace.places.size(), kMostListedFrames / 2));
  trace.first_own = trace.places.size();
  trace.team_frames = 0;
  for (auto& frame : rank_.reader().frames(note)) {
    if (auto* place = std::get_if<SourcePlace>(&frame)) trace.places.push_back(std::move(*place));
  }
  return true;
}

}  // namespace lastin::agent
