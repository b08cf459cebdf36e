#include "record/job_outline.h"

#include <algorithm>

#include "base/bytes.h"

namespace lastin {
namespace {

using OutlineWork = JobOutline::Work;

// If ops keep growing or shrinking, those in the middle of the run are evicted.
constexpr std::ptrdiff_t kMostLongestAtAnEnd = 48;

void put_work(const OutlineWork& work, ByteWriter& out) {
  out.id(work.rank);
  out.text(work.op.name());
  out.text(work.op.source());
  out.zigzag(work.from_ns);
  out.zigzag(work.to_ns);
}

OutlineWork get_work(ByteReader& in) {
  const NodeId rank = in.node();
  const std::string_view name = in.text();
  return {rank, Label(name, in.text()), in.span_ns(), in.span_ns()};
}

}  // namespace

void keep_longest(std::vector<OutlineWork>& runs) {
  std::ranges::stable_sort(runs, {}, &OutlineWork::to_ns);
  std::vector<Nanos> later_ns(runs.size() + 1);
  for (std::size_t i = runs.size(); i-- > 0;)
    later_ns[i] = std::max(later_ns[i + 1], runs[i].length_ns());
  std::vector<OutlineWork> kept;
  Nanos earlier_ns = 0;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (runs[i].length_ns() > std::min(earlier_ns, later_ns[i + 1])) kept.push_back(runs[i]);
    earlier_ns = std::max(earlier_ns, runs[i].length_ns());
  }
  if (std::ssize(kept) > 2 * kMostLongestAtAnEnd)
    kept.erase(kept.begin() + kMostLongestAtAnEnd, kept.end() - kMostLongestAtAnEnd);
  runs = std::move(kept);
}

std::string encode_job_outline(const JobOutline& outline) {
  ByteWriter out;
  out.zigzag(outline.born_ns);
  put_work(outline.before_init, out);
  out.zigzag(outline.began_ns);
  out.zigzag(outline.until_ns);
  out.varint(outline.ended ? 1 : 0);
  for (const OutlineWork& work : outline.longest) put_work(work, out);
  return out.str();
}

JobOutline decode_job_outline(std::string_view piece) {
  ByteReader in(piece);
  JobOutline outline{in.span_ns(), get_work(in), in.span_ns(), in.span_ns(), in.at_most(1) == 1};
  while (!in.done()) outline.longest.push_back(get_work(in));
  return outline;
}

}  // namespace lastin
