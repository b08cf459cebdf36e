#include "probe/tasks/poller.h"

#include <sys/epoll.h>

#include <array>
#include <cerrno>

namespace lastin {
namespace {

void control(const Fd& epoll, int action, int descriptor, std::uint32_t events) {
  epoll_event event{events, {.fd = descriptor}};
  checked(epoll_ctl(epoll.get(), action, descriptor, &event), "epoll_ctl");
}

}  // namespace

Poller::Poller(int socket, int other)
    : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")), socket_(socket) {
  control(epoll_, EPOLL_CTL_ADD, socket, EPOLLIN);
  control(epoll_, EPOLL_CTL_ADD, other, EPOLLIN);
}

void Poller::hear_socket(bool on) {
  control(epoll_, EPOLL_CTL_MOD, socket_, on ? std::uint32_t{EPOLLIN} : 0);
}

Poller::Ready Poller::wait(int timeout_ms) {
  std::array<epoll_event, 2> events{};
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  Ready ready{.interrupted = count < 0 && errno == EINTR};
  for (int i = 0; i < count; ++i)
    (events[i].data.fd == socket_ ? ready.socket : ready.other) = true;
  return ready;
}

}  // namespace lastin
