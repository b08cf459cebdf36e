#include "agent/timelines/op_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/link_kind.h"

namespace lastin::agent {
namespace {

using Frame = SiteName::Frame;
using Frames = std::span<const Frame>;

// With these, a name fits kMaxNameBytes.
constexpr std::size_t kMostFunctionBytes = 48;
constexpr std::size_t kMostPathBytes = 120;
constexpr std::size_t kMostPathFrames = 4;

std::string_view last_bytes(std::string_view text, std::size_t count) {
  return text.substr(text.size() - std::min(text.size(), count));
}

// A long one loses its module first, and then its end. Code without symbols keeps its offset.
std::string function_of(const Frame& frame) {
  std::string_view name = frame.place.function;
  if (name.size() <= kMostFunctionBytes || name.find("+0x") != std::string_view::npos)
    return std::string(last_bytes(name, kMostFunctionBytes));
  if (const std::size_t scope = name.rfind("::"); scope != std::string_view::npos)
    name.remove_prefix(scope + 2);
  if (name.size() <= kMostFunctionBytes) return std::string(name);
  return fmt::format("{}..", name.substr(0, kMostFunctionBytes - 2));
}

std::string with_line(const Frame& frame) {
  return frame.place.line > 0 ? fmt::format("{}:{}", function_of(frame), frame.place.line)
                              : function_of(frame);
}

std::string_view call_of(const SiteName& site) {
  if (site.call.empty() && site.region.empty()) return "lastin_region_end";
  std::string_view call = !site.call.empty() ? site.call : site.region;
  if (site.call.starts_with(kRuntimePrefix)) call.remove_prefix(kRuntimePrefix.size());
  return last_bytes(call, kMostFunctionBytes);
}

std::string innermost_source(Frames frames) {
  const auto found =
      std::ranges::find_if(frames, [](const Frame& frame) { return !frame.place.file.empty(); });
  return found != frames.end() ? source_of(found->place) : "";
}

// The innermost frames, with their lines.
std::string call_path(Frames frames) {
  std::string path;
  for (const Frame& frame : frames.first(std::min(frames.size(), kMostPathFrames))) {
    const std::string step = with_line(frame);
    if (path.size() + step.size() + 3 > kMostPathBytes) break;
    path = path.empty() ? step : fmt::format("{} > {}", step, path);
  }
  return path.empty() ? "unknown code" : path;
}

// The same, but the outermost frame is never left out.
std::string callers_path(Frames frames) {
  std::string inner = call_path(frames);
  const std::string outermost = with_line(frames.back());
  if (inner == outermost || inner.starts_with(outermost + " > ")) return inner;
  return fmt::format("{} > ... > {}", outermost, with_line(frames.front()));
}

// The outermost functions. One that only leads to its namesake, as step2d to step2d_tile, is left
// out.
std::string way_down(Frames frames) {
  std::string path;
  std::size_t listed = 0;
  for (std::size_t i = frames.size(); i-- > 0 && listed < kMostPathFrames;) {
    if (i > 0 && frames[i - 1].place.function.starts_with(frames[i].place.function)) continue;
    const std::string step = function_of(frames[i]);
    if (path.size() + step.size() + 3 > kMostPathBytes - kMostFunctionBytes / 2) break;
    path += listed++ == 0 ? step : " > " + step;
  }
  return path;
}

bool same_call(const Frame& one, const Frame& other) {
  return one.place.function == other.place.function && one.place.line == other.place.line &&
         one.offset == other.offset;
}

// The frames of the innermost function that both stacks reached by the same calls, as far out as
// both are known.
std::optional<std::pair<std::size_t, std::size_t>> parting(Frames from, Frames to) {
  for (std::size_t end = 0; end < to.size(); ++end) {
    for (std::size_t begin = 0; begin < from.size(); ++begin) {
      const std::size_t callers = std::min(from.size() - begin, to.size() - end) - 1;
      if (from[begin].place.function == to[end].place.function &&
          std::ranges::equal(from.subspan(begin + 1, callers), to.subspan(end + 1, callers),
                             same_call)) {
        return std::pair(begin, end);
      }
    }
  }
  return std::nullopt;
}

std::string source_at(const SiteName& site) {
  std::string source = innermost_source(site.frames);
  if (source.empty()) source = innermost_source(site.outer);
  return !source.empty() ? source : std::string(last_bytes(site.program, kMaxNameBytes));
}

// As the program sees it.
Frames from_outside(const SiteName& site) { return !site.outer.empty() ? site.outer : site.frames; }

// Whether the program's own code ran between the two, and the inner frames do not show it.
bool left_library(const SiteName* from, const SiteName& to) {
  if (from == nullptr) return to.deep;
  if (!from->deep && !to.deep) return false;
  const Frames begins = from_outside(*from);
  const Frames ends = from_outside(to);
  const auto [begin, end] = std::ranges::mismatch(begins, ends, same_call);
  return begin != begins.end() && end != ends.end() && parting(begins, ends);
}

std::string frames_text(Frames frames) {
  std::string path;
  for (std::size_t left = frames.size(); left > 0; --left) {
    const Frame& frame = frames[left - 1];
    path += last_bytes(frame.place.function, kMaxNameBytes);
    path += frame.place.line > 0 ? fmt::format(":{}", frame.place.line)
            : frame.offset > 0   ? fmt::format("@{:x}", frame.offset)
                                 : "";
    path += " > ";
  }
  return path;
}

}  // namespace

std::string source_of(const timeline::SourcePlace& place) {
  if (place.file.empty()) return "";
  return std::string(last_bytes(fmt::format("{}:{}", place.file, place.line), kMaxNameBytes));
}

Label work_label(const SiteName* from, const SiteName& to) {
  const bool outside = left_library(from, to);
  const Frames ends = outside ? from_outside(to) : to.frames;
  if (ends.empty()) return Label(fmt::format("unknown code (to {})", call_of(to)));
  if (from != nullptr && from->identity == to.identity) {
    return Label("loop around " + call_path(ends), source_at(to));
  }
  const Frames begins = from == nullptr ? Frames() : outside ? from_outside(*from) : from->frames;
  const auto parted = parting(begins, ends);
  const auto [begin, end] = parted.value_or(std::pair(begins.size(), ends.size() - 1));

  std::string lead = with_line(ends[end]);
  if (parted && begins[begin].place.line > 0 && ends[end].place.line > 0) {
    lead = fmt::format("{}-{}", with_line(begins[begin]), ends[end].place.line);
    // A loop has turned, and that may be any caller's, with all that it does besides.
    if (begins[begin].place.line > ends[end].place.line && end + 1 < ends.size())
      lead = fmt::format("{} > {}", callers_path(ends.subspan(end + 1)), lead);
  }
  const std::string left = from == nullptr ? "start"
                           : begin == 0    ? std::string(call_of(*from))
                                           : function_of(begins[begin - 1]);
  const std::string reached = end == 0 ? std::string(call_of(to)) : way_down(ends.first(end));
  const std::string source = source_of(ends[end].place);
  return Label(fmt::format("{} ({} to {})", lead, left, reached).substr(0, kMaxNameBytes),
               !source.empty() ? source : source_at(to));
}

Label namesakes_work_label(const SiteName* from, const SiteName& to) {
  if (from == nullptr || from->identity == to.identity) return work_label(from, to);
  const auto whole = [](SiteName site) {
    site.frames.insert(site.frames.end(), site.callers.begin(), site.callers.end());
    site.deep = false;
    return site;
  };
  const SiteName begin = whole(*from);
  const SiteName end = whole(to);
  return parting(begin.frames, end.frames) ? work_label(&begin, end) : work_label(from, to);
}

Label region_label(const SiteName& begin) {
  // A task may have no name but its function's.
  const bool unnamed = begin.region == kTaskPrefix && !begin.frames.empty();
  return Label(unnamed ? begin.region + function_of(begin.frames.back()) : begin.region,
               source_at(begin));
}

Label path_label(const SiteName& site, std::span<const SiteName* const> namesakes) {
  std::set<const Frame*, std::greater<>> telling;
  for (const SiteName* other : namesakes) {
    const auto own = std::ranges::mismatch(site.callers, other->callers, same_call).in1;
    if (!site.callers.empty())
      telling.insert(own != site.callers.end() ? &*own : &site.callers.back());
  }
  std::string way_in;
  for (const Frame* frame : telling) {
    const bool joins = frame == site.callers.data() || telling.contains(frame - 1);
    way_in += frames_text({frame, 1}) + (joins ? "" : ".. > ");
  }
  if (site.deep) way_in += frames_text(Frames(site.outer).subspan(1)) + "... > ";
  return Label(fmt::format("{}{}{}", way_in, frames_text(site.frames), call_of(site)));
}

Label call_label(const SiteName& site) {
  const std::string_view prefix = site.call.starts_with(kRuntimePrefix) ? kRuntimePrefix : "";
  if (!prefix.empty() && site.frames.empty()) return Label(site.call.substr(0, kMaxNameBytes));
  return Label(fmt::format("{}{} in {}", prefix, call_of(site), call_path(site.frames)),
               source_at(site));
}

}  // namespace lastin::agent
