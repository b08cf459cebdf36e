// Tells apart the stretches of work between calls, and finds what is typical of each.
//
// A stretch's kind, which decides what it is compared with, takes in the whole stacks of the calls
// at both its ends: the first pass through a loop of halo exchanges follows the heavy work, and the
// later ones follow almost none. It is named after the region around it, or as op_names.h says.
#pragma once

#include <set>
#include <unordered_map>

#include "agent/host_view.h"
#include "agent/timelines/op_names.h"
#include "agent/timelines/program.h"
#include "blame/typical.h"

namespace lastin::agent {

struct OpKind {
  std::uint64_t key = 0;   // The same on every rank.
  std::uint64_t site = 0;  // The identity of the call that ends it.
  Label work;
  Label call;                    // Time inside that call.
  const SiteName* to = nullptr;  // Unless no rank of this host has made that call.
  Series* work_series = nullptr;
  Series* call_series = nullptr;   // Of the call's time after it was released.
  const SiteName* from = nullptr;  // As `to`, but not for a region's op.
  // The identities of the call that it follows and of its region, if a rank of this host ran it.
  std::uint64_t origin = 0;
  std::uint64_t region = 0;
};

// All references stay valid.
class OpKinds {
 public:
  // It hears of each site and kind that gets a name, before that is used.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_named(NodeId rank, timeline::OpIndex op) = 0;  // Or some of its lower ops.
    virtual void on_heard(const OpKind& kind) = 0;                 // From another host.
  };

  OpKinds(HostView& host, Typicals& typicals) : host_(host), typicals_(typicals) {}

  void tell(Listener& listener) { listener_ = &listener; }
  // A rank has asked for the kinds of its ops up to that one.
  void on_asked(NodeId rank, timeline::OpIndex op);

  // Rank 0's Program::build. It must be set before any site is named.
  void set_first_build(std::uint64_t build) { first_build_ = build; }
  [[nodiscard]] std::uint64_t first_build() const { return first_build_; }

  // The first site in a module reads its symbols.
  const SiteName& name(const timeline::Site& site, const Program& program = {});
  // These two are empty unless a rank of this host has made that call.
  [[nodiscard]] const SiteName* site(std::uint64_t identity) const {
    const auto found = names_.find(identity);
    return found != names_.end() ? &found->second : nullptr;
  }
  [[nodiscard]] Label path_of(std::uint64_t identity) const {
    const SiteName* found = site(identity);
    return found != nullptr ? found->path : Label();
  }
  // `region` began the innermost region. Any may be null, and `to` is for ops that did not fit.
  const OpKind& kind(const SiteName* from, const SiteName* to, const SiteName* region);

  static void encode(const OpKind& kind, ByteWriter& out);
  const OpKind& decode(ByteReader& in);

 private:
  const SiteName& resolve(const timeline::Site& site, const Program& program);
  std::vector<SiteName::Frame> callers_of(const timeline::Site& site);
  const OpKind& add(OpKind kind);

  HostView& host_;
  Typicals& typicals_;
  Listener* listener_ = nullptr;
  std::size_t told_names_ = 0;  // Of sites and kinds.
  std::uint64_t first_build_ = 0;
  std::unordered_map<std::uint64_t, SiteName> names_;  // By identity.
  std::unordered_map<std::uint64_t, const SiteName*> by_addresses_;
  std::unordered_map<std::uint64_t, std::vector<const SiteName*>> namesakes_;  // By short identity.
  std::set<std::pair<std::uint64_t, std::uint64_t>>
      short_ends_;  // Of the ops that have been named.
  std::unordered_map<std::uint64_t, OpKind> kinds_;
};

}  // namespace lastin::agent
