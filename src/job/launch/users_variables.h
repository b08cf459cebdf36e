// A launcher describes its run to its job in the variables by which a user gives settings. A batch
// system hands those on to any job that this one submits, which needs the user's again.
#pragma once

#include <string>

#include "job/environment.h"

namespace lastin {

// Sets them, and keeps in the environment what they replace.
void replace_variables(const Variables& variables);
// As variable(), but what was there before if it still has a launcher's value.
std::string users_variable(const std::string& name);

}  // namespace lastin
