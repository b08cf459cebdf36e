#include "query/commands/experiment/moved_ops.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "query/commands/compare/counterpart.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

using Op = MovedOps::Op;

std::set<Op> ops_of_job(const Source& job) {
  std::set<Op> ops;
  RunTotals(job).each_of_nodes({{0, std::numeric_limits<Nanos>::max()}},
                               [&](const TotalsWindow& window) {
                                 for (const Label& op : window.ops)
                                   ops.insert({std::string(op.name()), std::string(op.source())});
                               });
  return ops;
}

// Those of `ops` that `others` lacks. Each list is of ops that differ only in their lines, in
// order.
std::map<Op, std::vector<Op>> alike_beyond(const std::set<Op>& ops, const std::set<Op>& others) {
  std::map<Op, std::vector<Op>> alike;
  for (const Op& op : ops) {
    if (!others.contains(op))
      alike[{without_lines(op.name), without_lines(op.source)}].push_back(op);
  }
  for (auto& [common, some] : alike) {
    std::ranges::stable_sort(some, [](const Op& one, const Op& other) {
      return strverscmp(one.name.c_str(), other.name.c_str()) < 0;
    });
  }
  return alike;
}

}  // namespace

std::map<Op, Op> MovedOps::add_job(const Source& job) {
  if (!job.run->mpi) return {};
  const std::set<Op> ops = ops_of_job(job);
  std::map<Op, Op> moved;
  if (!known_.empty()) {
    std::map<Op, std::vector<Op>> gone = alike_beyond(known_, ops);
    for (const auto& [common, come] : alike_beyond(ops, known_)) {
      const std::vector<Op>& former = gone[common];
      for (std::size_t i = 0; former.size() == come.size() && i < come.size(); ++i) {
        moved.emplace(former[i], come[i]);
        known_.erase(former[i]);
      }
    }
  }
  known_.insert(ops.begin(), ops.end());
  return moved;
}

}  // namespace lastin::query
