// Takes connections until one has shown that it holds the key. The others cost no thread and a few
// dozen bytes each, and newer ones push them out.
#pragma once

#include <poll.h>

#include <atomic>
#include <list>

#include "net/stream.h"

namespace lastin {

class StreamAcceptor {
 public:
  // `listener` stays the caller's.
  StreamAcceptor(const Fd& listener, std::string key, std::size_t max_message_bytes,
                 std::size_t max_unproved);

  // Gives nothing at the deadline, or once `stop` has its event.
  std::optional<Stream> accept(Deadline deadline, pollfd stop = {-1, 0, 0});
  // Connections that ended without having shown the key. Any thread may call it.
  [[nodiscard]] std::uint64_t strangers() const { return strangers_; }

 private:
  void take_connection();

  int listener_;
  std::string key_;
  std::size_t max_message_bytes_;
  std::size_t max_unproved_;
  std::list<Stream> unproved_;
  std::atomic<std::uint64_t> strangers_ = 0;
};

}  // namespace lastin
