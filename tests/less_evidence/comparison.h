// The rule: with less evidence an answer keeps its number, name, rank, op and scope, or else it
// becomes unknown, pending, dropped or unsure. No charge grows.
//
// Each function gives the first breach in words, or an empty string.
#pragma once

#include "less_evidence/answers.h"

namespace lastin::less_evidence {

// Where a fault has lost nothing, whatever is shown is final.
std::string first_change(const Shown& calm, const Shown& faulty);
std::string first_loss(const Shown& calm, const Shown& faulty);  // Of one that is saved when calm.
// Otherwise it may be blurred.
std::string first_other_time(const Shown& calm, const Shown& faulty);
std::string first_other_cause(const Shown& calm, const Shown& faulty);
// Times are estimates, so those that are small beside `elapsed_ns` are passed over.
std::string first_growth(const Charges& calm, const Charges& faulty, Nanos elapsed_ns);

}  // namespace lastin::less_evidence
