// Lets one thread wait for a node's socket and for one other descriptor.
#pragma once

#include "os/fd.h"

namespace lastin {

class Poller {
 public:
  struct Ready {
    bool socket = false;
    bool other = false;
    // By a signal. For a thread that blocks them all, the process was stopped and has gone on.
    bool interrupted = false;
  };

  Poller(int socket, int other);

  void hear_socket(bool on);
  // -1 waits for ever.
  Ready wait(int timeout_ms);

 private:
  Fd epoll_;
  int socket_;
};

}  // namespace lastin
