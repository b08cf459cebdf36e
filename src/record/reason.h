// Why a generation has no record. docs/guarantees.md lists the codes.
#pragma once

#include <string>
#include <string_view>

#include "base/node_set.h"

namespace lastin {

struct Reason {
  std::string_view code;  // For scripts. It refers to a literal.
  std::string text;
  NodeSet nodes;  // Those that the text names, other than in a program's own words.

  Reason() = default;
  Reason(std::string_view word, std::string sentence);
  // A drop is stored as its sentence alone. One that this version does not know has kOtherReason.
  static Reason of_drop(std::string sentence);
};

// A program's words in a failure's sentence can read like lastin's own. The sentence then gets an
// ending that lists the nodes of `bare`, which is the same without those words.
void state_nodes_if_unclear(std::string& sentence, std::string_view bare);

inline constexpr std::string_view kOtherReason = "other";

// With kRecordingStopped, kOverwritten and kNotMarked of record/sink.h. Stores hold these, so one
// may be added, but none changed.
namespace drop_text {

inline constexpr std::string_view kBufferFull =
    "the collectors were down, cut off or too slow, and the buffer of {} records was full";

inline constexpr std::string_view kInboxFull = "records came faster than they were sent";
inline constexpr std::string_view kTooManyTriggers =
    "generations triggered faster than their chains could be followed";
inline constexpr std::string_view kTooManyDelays =
    "its cause had left the rings, and too many other delays had to be kept";
inline constexpr std::string_view kTooManyWalks =
    "more generations needed their paths followed at once than the agent had time or room for";
inline constexpr std::string_view kAgentsBehind =
    "the agents fell ever further behind the program, and skipped ahead";
inline constexpr std::string_view kPathOverwritten =
    "its path was overwritten before it could be walked";

inline constexpr std::string_view kArrivalForgotten =
    "node {} could not be reached before it forgot this arrival";
inline constexpr std::string_view kWalksHeldUp =
    "too many earlier records were waiting for a node that did not answer";
inline constexpr std::string_view kAgentsApart = "the job's agents could not all reach each other";
inline constexpr std::string_view kAgentUnreachable =
    "the agent on rank {}'s host could not reach the agent on rank {}'s host";
inline constexpr std::string_view kAgentCutOff =
    "the agent on rank {}'s host lost contact with other hosts' agents";
inline constexpr std::string_view kAgentDied =
    "the agent on rank {}'s host died, and was started again";

inline constexpr std::string_view kRecorderFailed = "the recorder had an error: {}";
inline constexpr std::string_view kNeverHandedOver =
    "its record never reached the barrier's writer";
// The run's failure follows, if it had one.
inline constexpr std::string_view kUnwalkedSince = "its chain could not be walked: ";
inline constexpr std::string_view kEndedBeforeWalk = "the run ended before its walk did";

// Of steps. That generation's reason follows the first.
inline constexpr std::string_view kPartDroppedSince = "a generation of it was dropped, since ";
inline constexpr std::string_view kSkippedNumber = "the program did not mark it";
inline constexpr std::string_view kAmongDropped =
    "it lies among dropped generations, or next to them";
inline constexpr std::string_view kLostMarks = "its marks were lost, if the program made any";
inline constexpr std::string_view kUnsavedGenerations =
    "the run ended before its generations were saved";

}  // namespace drop_text
}  // namespace lastin
