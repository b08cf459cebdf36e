// The table of commands. Each lives in a file of its own.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <vector>

namespace lastin::cli {

// Does a command's work, once its flags are parsed, and gives the exit status. It may throw the
// exceptions of record/error.h, which main() turns into one line and a status.
using Action = std::function<int()>;

struct Command {
  const char* name;
  const char* summary;
  // Adds the command's flags. The action must own whatever they are bound to.
  Action (*define)(CLI::App& command);
};

// In the order that --help shows.
inline std::vector<Command> commands() {
  return {
      // Recording.
      // Reading.
      // Collectors.
  };
}

}  // namespace lastin::cli
