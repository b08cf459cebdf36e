// Options of a user's launcher that would keep lastin's variables from the ranks, and how they are
// amended. srun's --export, and Open MPI's lists, are amended in probe/mpi/preload.
#pragma once

#include <string>
#include <vector>

#include "job/environment.h"

namespace lastin {

// The items of two lists, either of which may be empty.
std::string joined_lists(const std::string& first, char separator, const std::string& second);
// With commas.
std::string names_of(const Variables& variables);

// An LD_PRELOAD that ends with `library`, which also takes the place of another install's.
std::string preloading(const std::string& list, const std::string& library);

// Centres preload their tools on the launcher's command line, which would replace our LD_PRELOAD.
// Only an option that sets variables, `env` or a shell's script is changed. The same text among the
// program's own arguments stays, unless the name of another program follows it.
std::vector<std::string> keeping_preload(std::vector<std::string> command,
                                         const std::string& library);

// Hydra's -genvnone, -genvlist and their like let `variables` through too.
std::vector<std::string> keeping_variables(std::vector<std::string> command,
                                           const Variables& variables);

}  // namespace lastin
