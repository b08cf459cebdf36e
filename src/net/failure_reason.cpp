#include "net/failure_reason.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "net/broken_links.h"
#include "record/reason.h"

namespace lastin {
namespace {

// Together they fit an exit notice.
constexpr std::size_t kMaxAccounts = 8;
constexpr std::size_t kMaxHowBytes = 1'000;

void tell_of(const NodeSet& nodes, std::string_view how, std::vector<std::string>& clauses) {
  if (nodes.empty()) return;
  const NodeId first{nodes.ranges().front().first};
  clauses.push_back(fmt::format("node {} {}", raw(first), how));
  const NodeSet rest = nodes.without(NodeSet::of_range(first, first));
  if (!rest.empty()) clauses.push_back("likewise " + rest.phrase());
}

}  // namespace

FailureReason::FailureReason(const NodeSet& nodes, std::string_view how)
    : failed_(nodes), accounts_{{std::string(how.substr(0, kMaxHowBytes)), nodes}} {}

FailureReason FailureReason::of_profiling() const {
  FailureReason reason = *this;
  reason.only_profiling_ = true;
  return reason;
}

bool FailureReason::add(const FailureReason& other) {
  const FailureReason before = *this;
  if (empty()) only_profiling_ = other.only_profiling_;
  failed_.add(other.failed_);
  for (const Account& account : other.accounts_) {
    const auto same = std::ranges::find(accounts_, account.how, &Account::how);
    if (same != accounts_.end()) {
      same->nodes.add(account.nodes);
    } else if (accounts_.size() < kMaxAccounts) {
      accounts_.push_back(account);
    }
  }
  silence_.add(other.silence_);
  timeout_ns_ = std::max(timeout_ns_, other.timeout_ns_);
  return *this != before;
}

Failure FailureReason::explain(const Layout& layout) const {
  Failure failure = explain(layout, true);
  state_nodes_if_unclear(failure.text, explain(layout, false).text);
  return failure;
}

Failure FailureReason::explain(const Layout& layout, bool own_words) const {
  std::vector<std::string> clauses;
  NodeSet accounted;
  for (const Account& account : accounts_) {
    const bool left_out = !own_words && account.how.starts_with("failed: ");
    tell_of(account.nodes, left_out ? "failed: " : account.how, clauses);
    accounted.add(account.nodes);
  }
  tell_of(failed_.without(accounted), "failed too", clauses);

  // The silence of a node that has failed needs no other explanation.
  Silence silence = silence_;
  silence.on_own_host.add(failed_);
  const NodeSet stopped = silence.stopped().without(failed_);
  const std::string limit = fmt::format("{:g} s", static_cast<double>(timeout_ns_) / kSecond);
  tell_of(stopped, "was silent for " + limit + ", even to its own host", clauses);
  if (const auto links = describe(broken_links(silence, layout), "could not reach");
      !links.empty()) {
    clauses.push_back(fmt::format("contact was lost for {}: {}", limit, fmt::join(links, "; ")));
  }
  if (clauses.empty()) clauses.push_back("the nodes did not all finish within " + limit);

  Failure failure{failed_, fmt::format("{}", fmt::join(clauses, "; "))};
  failure.nodes.add(stopped);
  return failure;
}

void FailureReason::encode(ByteWriter& out) const {
  failed_.encode(out);
  out.varint(accounts_.size());
  for (const Account& account : accounts_) {
    out.text(account.how);
    account.nodes.encode(out);
  }
  silence_.encode(out);
  out.zigzag(timeout_ns_);
  out.u8(only_profiling_ ? 1 : 0);
}

FailureReason FailureReason::decode(ByteReader& in) {
  FailureReason reason;
  reason.failed_ = NodeSet::decode(in);
  for (auto left = in.at_most(kMaxAccounts); left > 0; --left) {
    reason.accounts_.push_back(
        {std::string(in.text().substr(0, kMaxHowBytes)), NodeSet::decode(in)});
  }
  reason.silence_ = Silence::decode(in);
  reason.timeout_ns_ = std::max<Nanos>(in.span_ns(), 0);
  reason.only_profiling_ = in.u8() != 0;
  if (reason.empty()) throw Malformed("a failure has no reason");
  return reason;
}

}  // namespace lastin
