// What only a step's record has to tell, in whole sentences.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// "solve:12 > dot:5 > MPI_Allreduce": the inner end of a call path.
std::string call_text(const Label& call);

// Which phases grew, or ran more often than usual. Empty if none did.
std::string phases_text(const Step& step);
// How much of the time beyond the usual is left by the causes that are known.
Nanos unexplained_ns(const Record& record);
// Which generations it is, and how steps were told apart.
std::string origin_text(const Source& source, const Record& record);
// A clause on why a step's number may not be the model's, or empty. It is stored as the
// source of the step's call, which has no other.
inline std::string_view step_doubt(const Record& record) {
  return record.step ? record.call.source() : "";
}

inline std::string number_doubt_text(std::string_view doubt) {
  return "These steps' numbers may not be the model's: " + std::string(doubt) + ".";
}

// Where the run has another loop that may be the main one, a clause that names it. Else empty.
std::string other_loop_text(const Source& source);

}  // namespace lastin::query
