#include "job/launch/users_variables.h"

#include <fmt/format.h>

#include <cstdlib>

namespace lastin {
namespace {

// It holds a mark of the launcher's value, and then the user's.
std::string name_of_copy(const std::string& name) { return "BEFORE_" + name; }
std::string mark_of(const std::string& value) { return fmt::format("{:x}:", hash_name(value)); }

}  // namespace

void replace_variables(const Variables& variables) {
  Variables all = variables;
  for (const auto& [name, value] : variables) {
    if (name.starts_with("LASTIN_"))
      all[name_of_copy(name)] = mark_of(value) + users_variable(name);
  }
  for (const auto& [name, value] : all) setenv(name.c_str(), value.c_str(), 1);
}

std::string users_variable(const std::string& name) {
  const std::string value = variable(name.c_str());
  const std::string copy = variable(name_of_copy(name).c_str());
  const std::string mark = mark_of(value);
  return copy.starts_with(mark) ? copy.substr(mark.size()) : value;
}

}  // namespace lastin
