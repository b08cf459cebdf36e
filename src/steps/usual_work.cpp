#include "steps/usual_work.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/link_kind.h"

namespace lastin {
namespace {

constexpr std::size_t kStepsOfUsualWork = 5;

bool has_path(const Record* record) {
  return record != nullptr && !record->chains.empty() && !record->chains.front().links.empty();
}

// The op that ends at the collective has another name once that is another call.
std::span<const Link> inner_links(const Record& record) {
  return std::span(record.chains.front().links).subspan(1);
}

// What a chain has of the usual ops.
struct WorkTrace {
  std::size_t runs = 0;
  Nanos time_ns = 0;
  Nanos longest_ns = 0;
  std::uint64_t path_links = 0;  // Of any op, listed or not.
  bool folded = false;
  Nanos generation_ns = 0;
};

WorkTrace trace_of(const Record& record, auto is_usual) {
  const Chain& chain = record.chains.front();
  WorkTrace trace{.path_links = chain.links.size() + chain.fold.value_or(Fold{}).links,
                  .folded = chain.fold.has_value(),
                  .generation_ns = record.duration_ns};
  for (const Link& link : inner_links(record)) {
    // Time inside a call is listed only if it happens to be long.
    if (kind_of_name(link.op.name()) != LinkKind::work || !is_usual(link.op)) continue;
    ++trace.runs;
    trace.time_ns += link.duration_ns;
    trace.longest_ns = std::max(trace.longest_ns, link.duration_ns);
  }
  return trace;
}

}  // namespace

void UsualWork::learn(std::shared_ptr<const Record> longest) {
  latest_.push_back(std::move(longest));
  if (latest_.size() > kStepsOfUsualWork) latest_.pop_front();
}

UsualWork::Done UsualWork::in(const Record* generation) const {
  std::vector<const Record*> walked;
  for (const auto& record : latest_) {
    if (has_path(record.get())) walked.push_back(record.get());
  }
  if (!has_path(generation) || 2 * walked.size() <= kStepsOfUsualWork) return Done::cannot_tell;
  const auto is_usual = [&](const Label& op) {
    const auto has_it = [&](const Record* record) {
      return std::ranges::count(inner_links(*record), op, &Link::op) > 0;
    };
    return 2 * static_cast<std::size_t>(std::ranges::count_if(walked, has_it)) > walked.size();
  };
  std::ranges::sort(walked, {}, &Record::duration_ns);
  const WorkTrace usual = trace_of(*walked[walked.size() / 2], is_usual);
  const WorkTrace own = trace_of(*generation, is_usual);
  if (usual.runs == 0) return Done::cannot_tell;
  if (own.runs > 0) {
    const bool tells = usual.folded || 4 * usual.time_ns > usual.generation_ns;
    return tells && 2 * own.time_ns > usual.time_ns ? Done::yes : Done::cannot_tell;
  }
  // Its ops have other names if the last step calls the same code from another line.
  if (4 * own.path_links >= 3 * usual.path_links && 2 * own.path_links <= 3 * usual.path_links)
    return Done::cannot_tell;
  // A last step may do its work, and leave out the exchange that only the next would need.
  if (2 * usual.longest_ns > usual.generation_ns) return Done::cannot_tell;
  if (own.path_links == 1) return Done::only_without_messages;
  // The work may also lie in the fold, behind the calls that follow the loop.
  return !own.folded || 2 * own.path_links < usual.path_links ? Done::no : Done::cannot_tell;
}

}  // namespace lastin
