// What answers to a part of one run in another, which may have another build or layout of ranks.
#pragma once

#include "query/read/source.h"
#include "steps/step_choice.h"

namespace lastin::query {

// An edit moves an op's lines, and a new build its addresses. Under MPI its name has them.
std::string without_lines(std::string_view op);

// The steps in the run of `guess` that are of the same component as `steps`. That is `guess` itself
// unless the jobs are coupled. `choice` is what made both, if a reader chose them. Throws BadInput
// if it cannot be told which they are, or if they are turns of another loop.
Source counterpart(const Source& steps, const Source& guess, std::optional<StepChoice> choice = {});
// The same for a later job of a chain. Where several components fit, as in an ensemble, `guess` is
// as good as any. It may be another loop.
Source sequel(const Source& steps, const Source& guess, std::optional<StepChoice> choice);

// A clause that says so, if their steps were guessed from unlike loops. Else empty.
std::string unlike_loops(const Source& steps, const Source& other);

}  // namespace lastin::query
