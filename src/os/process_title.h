// What `ps` shows of this process, and what `pkill` goes by.
#pragma once

#include <string>

namespace lastin {

struct ProcessTitle {
  std::string name;
  std::string words;  // The command line.

  static ProcessTitle current();
  // One with that name, and nothing else for a command line.
  [[nodiscard]] ProcessTitle replaced_by(const std::string& other) const;
  void show() const;
};

}  // namespace lastin
