// Another runtime, profiled through the C API, that writes down the same events as witness.cpp.
// Its barrier is a binary tree of TCP connections. The file RUN.stop in the root's folder ends it.
#include <lastin/lastin.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <mutex>
#include <regex>
#include <span>
#include <thread>

namespace {

using namespace std::chrono_literals;

struct Options {
  std::string folder;
  std::string run;
  std::vector<std::string> hosts;
  int port = 0;
  int patience_s = 120;
};

// One node is delayed in one step of this many.
constexpr std::uint64_t kPeriod = 10;
constexpr std::chrono::nanoseconds kStep = 10ms;
constexpr std::chrono::nanoseconds kDelay = 30ms;

struct Message {
  lastin_record record{};
  bool last = false;
  std::int64_t received_ns = 0;  // 0 if the connection has ended.
  std::int64_t posted_at = 0;    // By the history's clock, as is the next.
  std::int64_t read_at = 0;
};

struct Broken : std::runtime_error {
  using std::runtime_error::runtime_error;
};

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void check(lastin_status status) {
  if (status == LASTIN_FAILED) throw Broken(lastin_error());
  if (status != LASTIN_OK) throw std::logic_error(lastin_error());
}

// A connection, with a thread that does nothing but read it.
class Link {
 public:
  explicit Link(int socket) : socket_(socket), reader_([this] { read(); }) {
    const int on = 1;
    setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  }
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() {
    shutdown(socket_, SHUT_RDWR);
    reader_.join();
    close(socket_);
  }

  void post(Message message) const {
    message.posted_at = now_ns();
    send(socket_, &message, sizeof message, MSG_NOSIGNAL);
  }

  Message take(std::chrono::seconds patience) {
    std::unique_lock lock(mutex_);
    if (!came_.wait_for(lock, patience, [this] { return !queue_.empty(); }) ||
        queue_.front().received_ns == 0) {
      throw Broken("a neighbour is gone");
    }
    const Message message = queue_.front();
    queue_.pop_front();
    return message;
  }

 private:
  void read() {
    for (bool open = true; open;) {
      Message message;
      open = recv(socket_, &message, sizeof message, MSG_WAITALL) == sizeof message;
      message.received_ns = open ? lastin_now_ns() : 0;
      message.read_at = now_ns();
      const std::lock_guard lock(mutex_);
      queue_.push_back(message);
      came_.notify_one();
    }
  }

  int socket_;
  std::mutex mutex_;
  std::condition_variable came_;
  std::deque<Message> queue_;
  std::thread reader_;
};

class Guest {
 public:
  Guest(const Options& options, lastin_node* node)
      : options_(options),
        node_(node),
        self_(lastin_node_index(node)),
        nodes_(lastin_node_count(node)),
        log_(options.folder + "/" + options.run + "." + std::to_string(self_) + ".jsonl") {
    event("node") << R"(,"pid":)" << getpid() << "}\n" << std::flush;
  }

  int run() {
    try {
      join();
      for (std::uint64_t n = 0; step(n); ++n) {
      }
      event("finishing") << "}\n" << std::flush;
    } catch (const Broken&) {
      // Closing says which node is to blame.
    }
    if (lastin_close(node_, nullptr) == LASTIN_OK) {
      event("finished") << "}\n" << std::flush;
      return 0;
    }
    std::cmatch named;
    const bool names = std::regex_search(lastin_error(), named, std::regex("^node ([0-9]+)"));
    event("failed") << R"(,"named":)" << (names ? named.str(1) : "null") << R"(,"error":)"
                    << std::quoted(lastin_error()) << "}\n"
                    << std::flush;
    return 1;
  }

 private:
  std::ostream& event(const char* kind) {
    return log_ << R"({"event":")" << kind << R"(","run":")" << options_.run << R"(","node":)"
                << self_ << R"(,"ns":)" << now_ns();
  }

  // Returns a socket that is bound or connected to that node's address.
  int open(std::uint32_t node, decltype(connect)* attach) const {
    const std::string& host = options_.hosts[node * options_.hosts.size() / nodes_];
    addrinfo* found = nullptr;
    addrinfo hints{};
    hints.ai_family = AF_INET;
    const int made = socket(AF_INET, SOCK_STREAM, 0);
    const std::string port = std::to_string(options_.port + static_cast<int>(node));
    if (getaddrinfo(host.c_str(), port.c_str(), &hints, &found) != 0 ||
        attach(made, found->ai_addr, found->ai_addrlen) != 0) {
      throw std::runtime_error("cannot use " + host + ":" + port);
    }
    freeaddrinfo(found);
    return made;
  }

  void join() {
    std::vector<std::uint32_t> parents(nodes_);
    for (std::uint32_t i = 1; i < nodes_; ++i) parents[i] = (i - 1) / 2;
    check(lastin_define_op(node_, "work", nullptr, 0, &work_));
    check(lastin_define_barrier(node_, "step", parents.data(), 1, 0, &barrier_));
    const int listener = open(self_, bind);
    listen(listener, 2);
    check(lastin_start(node_));
    if (self_ > 0) parent_.emplace_back(open(parents[self_], connect));
    for (std::uint32_t i = 1; i < nodes_; ++i) {
      if (parents[i] == self_) children_.emplace_back(accept(listener, nullptr, nullptr));
    }
    close(listener);
  }

  // Returns whether another step follows.
  bool step(std::uint64_t n) {
    const bool late = n % kPeriod == kPeriod / 2 && n / kPeriod % nodes_ == self_;
    const std::chrono::nanoseconds delay = late ? kDelay : 0ns;
    const std::int64_t began_ns = lastin_now_ns();
    std::this_thread::sleep_for(kStep + delay);
    const std::int64_t earliest_ns = now_ns();
    check(lastin_report_op(node_, work_, &released_, 0, began_ns, lastin_now_ns(), &released_));
    check(lastin_arrive(barrier_, n, &released_, 0));
    const std::int64_t latest_ns = now_ns();
    const bool last = meet(n);

    lastin_winner won;
    check(lastin_get_winner(barrier_, n, &won));
    std::int64_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages >> pages;
    event("trigger") << R"(,"barrier":"step","generation":)" << n << R"(,"ready":[)" << earliest_ns
                     << ',' << latest_ns << R"(],"delay_ns":)" << delay.count() << R"(,"winner":[)"
                     << won.node << ',' << won.op_id << ',' << won.precondition << ','
                     << won.ready_ns << R"(],"more_ties":)" << won.more_ties << R"(,"ready_last":[)"
                     << CLI::detail::join(std::span(won.ready_last, won.ready_last_count))
                     << R"(],"resident":)" << pages * getpagesize() << "}\n"
                     << std::flush;
    return !last;
  }

  Message take(Link& link) {
    const Message in = link.take(std::chrono::seconds(options_.patience_s));
    if (std::chrono::nanoseconds(in.read_at - in.posted_at) > 1s) {
      event("transit") << R"(,"began":)" << in.posted_at << R"(,"ended":)" << in.read_at << "}\n";
    }
    return in;
  }

  // Returns whether the root says that this is the last generation.
  bool meet(std::uint64_t n) {
    for (Link& child : children_) {
      const Message in = take(child);
      check(lastin_combine(barrier_, in.record.bytes, in.record.size, in.received_ns));
    }
    Message out;
    if (self_ == 0) {
      out.last = std::filesystem::exists(options_.folder + "/" + options_.run + ".stop");
      check(lastin_trigger(barrier_, n, &out.record, &released_));
    } else {
      check(lastin_pass_up(barrier_, n, &out.record));
      parent_.front().post(out);
      const Message in = take(parent_.front());
      out.last = in.last;
      check(lastin_pass_down(barrier_, in.record.bytes, in.record.size, in.received_ns, &out.record,
                             &released_));
    }
    for (const Link& child : children_) child.post(out);
    return out.last;
  }

  Options options_;
  lastin_node* node_;
  std::uint32_t self_;
  std::uint32_t nodes_;
  std::ofstream log_;
  lastin_op* work_ = nullptr;
  lastin_barrier* barrier_ = nullptr;
  lastin_event released_{};
  std::deque<Link> parent_;
  std::deque<Link> children_;
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  Options options;
  CLI::App app;
  app.add_option("folder", options.folder)->required();
  app.add_option("run", options.run)->required();
  app.add_option("--hosts", options.hosts)->required()->delimiter(',');
  app.add_option("--port", options.port, "Node 0's; the others follow")->required();
  app.add_option("--patience", options.patience_s, "Seconds to wait for a neighbour");
  CLI11_PARSE(app, argc, argv);
  lastin_node* node = nullptr;
  check(lastin_open(&node));
  return Guest(options, node).run();
}
