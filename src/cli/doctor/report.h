// Puts the findings of all hosts into a few lines.
#pragma once

#include "cli/doctor/findings.h"

namespace lastin::cli {

// Adds the problems that only show beside the other hosts' findings.
void add_joint_problems(std::vector<Findings>& hosts);
std::string report_text(const std::vector<Findings>& hosts);

}  // namespace lastin::cli
