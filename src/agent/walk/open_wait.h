// A wait for messages whose releaser is being looked for on one host after another. It travels with
// its walk, so that the host which finds the releaser can go on from there at once.
#pragma once

#include "agent/walk/label_numbers.h"
#include "agent/walk/survey.h"

namespace lastin::agent {

struct OpenWait {
  Cursor end;  // Of the call, on the waiter.
  RunTime entered;
  RunTime aim;  // These two as in Question.
  Nanos error_ns = 0;
  Label call;
  OpId call_id{};
  std::uint64_t site = 0;
  std::optional<Nanos> typical_ns;  // Of the call's time after its release.
  RunTime opened;                   // When the walk set out.
  // Of the hosts that are still to come, in their order. With none, it is back on the waiter's.
  std::vector<Question::Awaited> awaited;
  std::optional<Answer::Lead> lead;  // The best so far.
  bool forgotten = false;

  void encode(ByteWriter& out, SentLabels& labels) const;
  static OpenWait decode(ByteReader& in, HeardLabels& labels, const Placement& placement);
};

}  // namespace lastin::agent
