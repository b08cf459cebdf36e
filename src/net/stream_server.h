// Answers the messages of clients that hold the key, each connection on a thread of its own.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "net/stream_acceptor.h"
#include "os/waker.h"

namespace lastin {

class StreamServer {
 public:
  // Gives the reply. It is called from many threads; if it throws, that connection is closed.
  struct Caller {
    // What a handler puts here is kept until the connection ends. That is then never closed for
    // being idle, but only once the other end's process or host is gone.
    std::shared_ptr<void> held;
    // Sends an empty message, to say that the reply is still being worked on.
    std::function<void()> reassure;
    int socket = -1;  // It outlasts `held`.
  };
  using Handler = std::function<std::string(std::string_view request, Caller& caller)>;

  // `listener` stays the caller's.
  StreamServer(const Fd& listener, std::string key, std::size_t max_request_bytes, Handler handler);
  // Waits for the handlers that are running.
  ~StreamServer();
  StreamServer(const StreamServer&) = delete;
  StreamServer& operator=(const StreamServer&) = delete;

  // Connections that ended without having shown the key.
  [[nodiscard]] std::uint64_t strangers() const { return acceptor_.strangers(); }

 private:
  struct Client {
    std::atomic<bool> gone = false;
    std::jthread thread;
  };

  void admit(Stream stream);
  void converse(Stream& stream);

  StreamAcceptor acceptor_;
  Handler handler_;
  Waker stop_;
  std::list<Client> clients_;
  std::jthread accepting_;
};

}  // namespace lastin
