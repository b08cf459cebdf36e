// Memory that one process shares with its user's others on the host. It is an unnamed file, which
// they open through /proc, so it is gone with the last process that has it.
// Each function gives an empty result if it fails.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <string>

#include "os/fd.h"

namespace lastin {

// It is all zeros.
Fd create_shared_file(const std::string& name, std::size_t bytes);
// `path` is one of /proc/PID/fd. A file of another name is not even opened.
Fd open_shared_file(const std::string& path, const std::string& name);
void* map_shared_file(const Fd& file, std::size_t bytes);

struct Unmap {
  template <class Content>
  void operator()(Content* content) const {
    munmap(content, sizeof *content);
  }
};
template <class Content>
using Mapped = std::unique_ptr<Content, Unmap>;

template <class Content>
Mapped<Content> map_shared_file(const Fd& file) {
  return Mapped<Content>(static_cast<Content*>(map_shared_file(file, sizeof(Content))));
}

}  // namespace lastin
