// Five single-threaded nodes that read a message only when they need it, and so cannot say when it
// came. The root is node 3, node 2 only combines, and node 4 only listens:
//
//     0, 1 -> 2 -> 3     and the trigger goes 3 -> 2 -> 0, 1 -> 4
//
// In each step node 4 runs `feed` and sends node 0 a message, which node 0 needs after its `work`.
// Arguments: STEPS, then NODE STEP pairs that take 400 ms longer. With STEPS 0 the nodes disagree
// on the tree.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "lastin/lastin.h"

namespace {

void check(lastin_status status) {
  if (status == LASTIN_OK) return;
  std::fprintf(stderr, "%s\n", lastin_error());
  std::_Exit(1);
}

class Port {
 public:
  explicit Port(const lastin_node* node) : node_(node) {
    const sockaddr_un own = address_of(lastin_node_index(node));
    if (bind(socket_, reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) std::abort();
  }
  void send(std::uint32_t to, const lastin_record& record) const {
    const Message message{lastin_node_index(node_), record};
    const sockaddr_un address = address_of(to);
    sendto(socket_, &message, sizeof message, 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
  }
  lastin_record receive(std::uint32_t from) {
    for (Message in{}; unread_[from].empty(); unread_[in.from].push_back(in.record)) {
      if (recv(socket_, &in, sizeof in, 0) < 0) std::abort();
    }
    const lastin_record record = unread_[from].front();
    unread_[from].pop_front();
    return record;
  }

 private:
  struct Message {
    std::uint32_t from;
    lastin_record record;
  };
  [[nodiscard]] sockaddr_un address_of(std::uint32_t index) const {
    sockaddr_un address{AF_UNIX};
    const std::string name = std::to_string(lastin_run_id(node_)) + "-" + std::to_string(index);
    name.copy(address.sun_path + 1, name.size());
    return address;
  }

  const lastin_node* node_;
  int socket_ = socket(AF_UNIX, SOCK_DGRAM, 0);
  std::map<std::uint32_t, std::deque<lastin_record>> unread_;
};

}  // namespace

int main(int argc, char** argv) {
  lastin_node* node = nullptr;
  check(lastin_open(&node));
  const std::uint32_t self = lastin_node_index(node);
  const std::uint64_t steps = std::stoul(argv[1]);
  std::set<std::uint64_t> slow;
  for (int i = 2; i + 1 < argc; i += 2) {
    if (std::stoul(argv[i]) == self) slow.insert(std::stoul(argv[i + 1]));
  }
  std::array<std::uint32_t, 5> parents{2, 2, 3, 3, LASTIN_NO_NODE};
  if (steps == 0 && self == 1) parents[0] = 1;
  const std::uint32_t arrivals = self == 2 || self == 4 ? 0 : 1;
  lastin_barrier* barrier = nullptr;
  check(lastin_define_barrier(node, "step", parents.data(), arrivals, 0, &barrier));
  Port port(node);
  check(lastin_start(node));

  lastin_event event{};
  const auto run = [&](const char* name, bool late) {
    lastin_op* op = nullptr;
    check(lastin_define_op(node, name, nullptr, 0, &op));
    const std::int64_t began_ns = lastin_now_ns();
    usleep(late ? 401'000 : 1'000);
    check(lastin_report_op(node, op, &event, 0, began_ns, lastin_now_ns(), &event));
  };
  const std::map<std::uint32_t, std::set<std::uint32_t>> below{
      {0, {}}, {1, {4}}, {2, {0, 1}}, {3, {2}}, {4, {}}};
  for (std::uint64_t step = 0; step < steps; ++step) {
    lastin_record record;
    if (self != 2) run(self == 4 ? "feed" : "work", slow.contains(step));
    if (self == 4) {
      check(lastin_send(node, &event, &record));
      port.send(0, record);
    } else if (self == 0) {
      lastin_event fed;
      record = port.receive(4);
      check(lastin_receive(node, record.bytes, record.size, LASTIN_TIME_UNKNOWN, &fed));
      lastin_merge(&event, &fed);
      run("digest", false);
    }
    if (arrivals > 0) check(lastin_arrive(barrier, step, &event, 0));
    for (const std::uint32_t child : below.at(self)) {
      if (child == 4) continue;
      record = port.receive(child);
      check(lastin_combine(barrier, record.bytes, record.size, LASTIN_TIME_UNKNOWN));
    }
    if (self == 3) {
      check(lastin_trigger(barrier, step, &record, &event));
    } else {
      if (self != 4) {
        check(lastin_pass_up(barrier, step, &record));
        port.send(parents[self], record);
      }
      record = port.receive(self == 4 ? 1 : parents[self]);
      check(lastin_pass_down(barrier, record.bytes, record.size, LASTIN_TIME_UNKNOWN, &record,
                             &event));
    }
    for (const std::uint32_t listener : below.at(self)) port.send(listener, record);

    lastin_winner winner;
    check(lastin_get_winner(barrier, step, &winner));
    std::printf("%lu %u %u\n", step, winner.node, winner.ready_last[0]);
    std::fflush(stdout);
  }
  check(lastin_close(node, nullptr));
}
