#include "less_evidence/comparison.h"

#include <fmt/format.h>

namespace lastin::less_evidence {
namespace {

// By which two hosts' clocks may be thought to differ after an outage.
constexpr Nanos kClockSlackNs = kMilli;

std::string describe(const std::optional<Record>& record) {
  if (!record) return "dropped";
  std::string text = fmt::format("{} ns until {} (usual {}), at '{}' ({})", record->duration_ns,
                                 record->triggered_ns, record->usual_ns.value_or(0),
                                 record->call.name(), record->call.source());
  if (record->step) text += fmt::format(" of {}", record->step->barrier.name());
  record->each_cause([&](const Cause& cause) {
    text += fmt::format(", {} ns of kind {} and scope {} on rank {} in {}", cause.excess_ns(),
                        raw(cause.kind), raw(cause.scope), raw(cause.node), cause.op.name());
  });
  return text;
}

std::string first_where(const Shown& calm, const Shown& faulty, auto differ) {
  for (const auto& [number, record] : faulty) {
    const auto same = calm.find(number);
    // Once it is dropped, nothing tells that a loop's last turn was no step.
    if (same != calm.end() ? !differ(same->second, record) : !record) continue;
    return fmt::format("{} is {}\n    but calm it is {}", raw(number), describe(record),
                       same != calm.end() ? describe(same->second) : "not there");
  }
  return "";
}

Nanos charge_like(const Record& record, const Cause& like) {
  Nanos sum_ns = 0;
  record.each_cause([&](const Cause& cause) {
    if (cause.kind == like.kind && cause.scope == like.scope && cause.op.name() == like.op.name() &&
        (cause.scope == CauseScope::all || cause.node == like.node)) {
      sum_ns += cause.excess_ns();
    }
  });
  return sum_ns;
}

bool is_same_time(const Record& calm, const Record& faulty) {
  // A generation that follows dropped ones counts from the last trigger that is known.
  return std::abs(calm.triggered_ns - faulty.triggered_ns) <= kClockSlackNs &&
         calm.call.name() == faulty.call.name() &&
         (!faulty.step || std::abs(calm.duration_ns - faulty.duration_ns) <= kClockSlackNs);
}

}  // namespace

std::string first_change(const Shown& calm, const Shown& faulty) {
  return first_where(calm, faulty, std::not_equal_to());
}

std::string first_loss(const Shown& calm, const Shown& faulty) {
  for (const auto& [number, record] : calm) {
    const auto same = faulty.find(number);
    if (record && (same == faulty.end() || !same->second))
      return fmt::format("{} is {}", raw(number), same == faulty.end() ? "not there" : "dropped");
  }
  return "";
}

std::string first_other_time(const Shown& calm, const Shown& faulty) {
  return first_where(calm, faulty, [](const auto& one, const auto& blurred) {
    // A step may say that its number is only an estimate.
    return one && blurred && blurred->call.source() == one->call.source() &&
           !is_same_time(*one, *blurred);
  });
}

std::string first_other_cause(const Shown& calm, const Shown& faulty) {
  return first_where(calm, faulty, [](const auto& one, const auto& blurred) {
    if (!one || !blurred || !is_same_time(*one, *blurred)) return false;
    // What is usual comes from other samples.
    const Nanos slack_ns = kClockSlackNs + one->duration_ns / 10 +
                           std::abs(one->usual_ns.value_or(0) - blurred->usual_ns.value_or(0));
    bool found = false;
    blurred->each_cause([&](const Cause& cause) {
      found |= cause.kind != CauseKind::unknown &&
               charge_like(*blurred, cause) > charge_like(*one, cause) + slack_ns;
    });
    return found;
  });
}

std::string first_growth(const Charges& calm, const Charges& faulty, Nanos elapsed_ns) {
  for (const auto& [subject, time_ns] : faulty) {
    const Nanos calm_ns = calm.contains(subject) ? calm.at(subject) : 0;
    if (time_ns > calm_ns + calm_ns / 10 + elapsed_ns / 50)
      return fmt::format("{} is {}, but calm it is {}, in {} ns", subject, time_ns, calm_ns,
                         elapsed_ns);
  }
  return "";
}

}  // namespace lastin::less_evidence
