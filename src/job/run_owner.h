// Whose run this process takes part in.
#pragma once

#include "record/totals.h"

namespace lastin {

// From the batch system's and the login's variables, or else this machine's own list of users. It
// asks no directory service, which could keep the program waiting.
RunOwner find_run_owner();

}  // namespace lastin
