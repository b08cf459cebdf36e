#include "agent/process/join.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>

#include <sstream>

#include "agent/process/handover.h"
#include "job/environment.h"
#include "job/job_holds.h"
#include "net/address.h"
#include "net/key.h"
#include "os/small_file.h"

namespace lastin::agent {
namespace {

// A rank has left, and says why itself.
struct Abandoned {};

std::string receive_message(const Fd& socket) {
  std::uint32_t size = 0;
  if (!timeline::receive_all(socket.get(), &size, sizeof size)) throw Abandoned{};
  std::string message(size, '\0');
  if (!timeline::receive_all(socket.get(), message.data(), size)) throw Abandoned{};
  return message;
}

AttachedRank greet(Fd socket) {
  timeline::Hello hello;
  const timeline::Received got =
      timeline::receive_with_files(socket.get(), &hello, sizeof hello, MSG_WAITALL);
  if (got.size == 0) throw Abandoned{};
  if (got.size != sizeof hello || hello.version != timeline::kVersion || got.files[0] < 0) {
    throw BadInput("a rank's probe is of another version than lastin-agent");
  }
  const Fd file(got.files[0]);
  // The file's size is sealed.
  const bool has_most = lseek(file.get(), 0, SEEK_END) ==
                        timeline::Segment::bytes_with(timeline::Segment::kMostLanes);
  const std::uint32_t lanes = has_most ? timeline::Segment::kMostLanes : timeline::Segment::kLanes;
  const std::size_t bytes = timeline::Segment::bytes_with(lanes);
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(memory != MAP_FAILED ? 0 : -1, "cannot map a rank's timeline");
  madvise(memory, bytes, MADV_DONTFORK);
  return {hello, std::move(socket), static_cast<timeline::Segment*>(memory), lanes,
          std::vector<Fd>(got.files.begin() + 1, got.files.end())};
}

void greet_waiting(const Fd& listener, std::vector<AttachedRank>& ranks) {
  while (Fd socket{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    if (timeline::peer_is_own_user(socket.get(), geteuid()))
      ranks.push_back(greet(std::move(socket)));
  }
}

// The others have seen the same end, but may be stopped. One that has ended has taken its timeline
// along, so the wait is short once the job is ending.
void await_returning(const Fd& listener, std::vector<AttachedRank>& ranks) {
  constexpr int kLookMs = 100;
  constexpr int kLooks = 30;
  const auto is_ending = [](const AttachedRank& rank) {
    return rank.segment->finalizing != 0 || has_ended(rank);
  };
  for (int looks = 0; ranks.size() < ranks.front().hello.returning;) {
    if (std::ranges::any_of(ranks, is_ending)) ++looks;
    if (looks == kLooks) tell_ranks(ranks, timeline::kGivenUp), throw Abandoned{};
    if (pollfd more{listener.get(), POLLIN, 0}; poll(&more, 1, kLookMs) > 0) looks = 0;
    greet_waiting(listener, ranks);
  }
}

// A rank speaks again only when all ranks of the job have connected.
std::vector<AttachedRank> accept_ranks(const Fd& listener) {
  std::vector<AttachedRank> ranks;
  while (true) {
    std::array<pollfd, 2> sources{
        {{listener.get(), POLLIN}, {ranks.empty() ? -1 : ranks.front().socket.get(), POLLIN}}};
    // The rank that started this process connects at once, if it lives.
    if (poll(sources.data(), sources.size(), ranks.empty() ? 30'000 : -1) <= 0) throw Abandoned{};
    const bool all_connected = sources[1].revents != 0;
    greet_waiting(listener, ranks);
    const bool returning = !ranks.empty() && ranks.front().hello.returning != 0;
    if (returning) await_returning(listener, ranks);
    if (all_connected || returning) break;
  }
  std::ranges::sort(ranks, {}, [](const AttachedRank& rank) { return rank.hello.rank; });
  return ranks;
}

void take_settings(const std::vector<AttachedRank>& ranks) {
  for (const AttachedRank& rank : ranks) {
    std::istringstream settings(receive_message(rank.socket));
    for (std::string name, value; &rank == ranks.data() && std::getline(settings, name, '=') &&
                                  std::getline(settings, value, '\0');) {
      setenv(name.c_str(), value.c_str(), 1);
    }
  }
}

// The ranks carry these messages by MPI. Each rank is a party, and offers its agent's address.
class ThroughRanks final : public Parties {
 public:
  ThroughRanks(const std::vector<AttachedRank>& ranks, const TickClock& ticks)
      : ranks_(ranks),
        self_{"rank", ranks.front().hello.rank, ranks.front().hello.ranks},
        welcome_{ticks.ticks_per_ms(), ticks.is_counter(), 0, self_.index, ranks.size()} {}

  [[nodiscard]] const Party& self() const override { return self_; }

  void welcome(bool able, std::string_view offer_or_problem) {
    welcome_.able = able ? 1 : 0;
    ByteWriter out;
    out.fixed(welcome_);
    out.bytes(offer_or_problem);
    for (const AttachedRank& rank : ranks_) timeline::send_message(rank.socket.get(), out.view());
  }

  std::map<std::uint32_t, std::string> gather(std::string mine, Deadline /*deadline*/) override {
    welcome(true, mine);
    std::map<std::uint32_t, std::string> offers;
    const std::string all = self_.index == 0 ? receive_message(ranks_.front().socket) : "";
    ByteReader in(all);
    for (std::uint32_t rank = 0; !in.done(); ++rank)
      offers[rank] = in.bytes(in.fixed<std::uint32_t>());
    return offers;
  }

  std::string broadcast(std::string message, Deadline /*deadline*/) override {
    if (self_.index != 0) return receive_message(ranks_.front().socket);
    timeline::send_message(ranks_.front().socket.get(), message);
    return message;
  }

 private:
  const std::vector<AttachedRank>& ranks_;
  Party self_;
  timeline::Welcome welcome_;
};

// The launcher has left it in the store, so this also shows that the host shares that.
std::string read_job_key(const RunSettings& settings) {
  constexpr std::chrono::milliseconds kShowLimit{800};
  const auto file = std::filesystem::path(variable(kJobDirVariable)) / kJobKeyFile;
  if (await_file(file, kShowLimit)) return read_key_file(file);
  throw BadInput(fmt::format(
      "{} does not share {}; give --store a folder that all of the job's hosts can write",
      host_name(), settings.store.string()));
}

// All but the run's nodes and their addresses. It has no socket if profiling is off.
Membership prepare(const timeline::Hello& hello) {
  Membership own{.self = NodeId{hello.rank},
                 .run = new_run(variable(kRunVariable)),
                 .settings = rank_settings(hello.one_machine != 0)};
  if (!own.settings.profile) return own;
  own.run.mpi = true;
  const bool in_job = own.settings.collectors.empty();
  if (in_job ? own.settings.store.empty() || variable(kJobDirVariable).empty()
             : variable(kKeyFileVariable).empty()) {
    throw BadInput(
        "set LASTIN_COLLECTORS and LASTIN_KEY_FILE, or put `lastin mpi --` before the launcher");
  }
  own.key = in_job ? read_job_key(own.settings) : read_key_file(variable(kKeyFileVariable));
  Fd socket = bind_job_socket(SOCK_DGRAM, own.settings, hello.one_machine != 0);
  own.addresses = {address_of(socket)};
  own.socket = socket.release();
  return own;
}

// It may run wherever a rank or the launcher may, so the kernel finds an idle core if there is one.
void take_cores(const std::vector<AttachedRank>& ranks) {
  Cores cores;
  for (const AttachedRank& rank : ranks) cores = cores.with(rank.hello.cores);
  cores.take();
}

std::vector<NodeId> agents_at(const std::vector<sockaddr_in>& addresses) {
  std::map<std::pair<in_addr_t, in_port_t>, NodeId> first_at;
  std::vector<NodeId> agent_of;
  for (const sockaddr_in& address : addresses) {
    const auto rank = static_cast<NodeId>(agent_of.size());
    agent_of.push_back(
        first_at.try_emplace({address.sin_addr.s_addr, address.sin_port}, rank).first->second);
  }
  return agent_of;
}

// In the order of hand_over().
enum HandedBack : std::uint8_t { kRedoFile, kSocket, kLifeline };

Joined go_on(Joined joined, RedoFile& redo, const RedoLog& saved) {
  AttachedRank& lowest = joined.ranks.front();
  try {
    if (!lowest.handed_back.at(kSocket)) throw Abandoned{};
    redo.inherit(std::move(lowest.handed_back.at(kRedoFile)));
    Handover handover =
        restore_handover(saved, NodeId{lowest.hello.rank}, lowest.hello.one_machine != 0);
    joined.membership = std::move(handover.membership);
    joined.origin = handover.origin;
  } catch (...) {
    tell_ranks(joined.ranks, timeline::kGivenUp);
    throw;
  }
  joined.membership.socket = lowest.handed_back.at(kSocket).release();
  joined.lifeline = std::move(lowest.handed_back.at(kLifeline));
  joined.agent_of = agents_at(joined.membership.addresses);
  joined.job = hold_job_open();
  // With no launcher, the lifeline is not that of collectors.
  if (joined.lifeline && !variable(kJobDirVariable).empty()) {
    joined.presence = JobPresence(joined.membership.settings.store);
    joined.presence.show(joined.membership.run.id);
  }
  take_cores(joined.ranks);
  tell_ranks(joined.ranks, timeline::kServing);
  return joined;
}

}  // namespace

bool has_ended(const AttachedRank& rank) {
  pollfd socket{rank.socket.get(), POLLRDHUP, 0};
  const timeline::Ending ending = rank.segment->ending;
  return (ending != timeline::Ending::running && ending != timeline::Ending::in_callbacks) ||
         poll(&socket, 1, 0) > 0;
}

void tell_ranks(const std::vector<AttachedRank>& ranks, char word) {
  for (const AttachedRank& rank : ranks)
    send(rank.socket.get(), &word, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void hand_over(const Joined& joined, const RedoFile& redo, const Fd& lifeline) {
  timeline::send_with_files(
      joined.ranks.front().socket.get(), &timeline::kHandover, 1,
      {redo.descriptor().get(), joined.membership.socket, lifeline.get(), -1});
}

std::optional<Joined> join_job(Fd listener, Machine& machine, RedoFile& redo,
                               RedoLog& handover) try {
  const HostView::Reading origin = machine.read_clocks();
  checked(fcntl(listener.get(), F_SETFL, O_NONBLOCK), "lastin-agent is started by a rank");
  Joined joined{.ranks = accept_ranks(listener), .origin = origin};
  if (joined.has_returned()) return go_on(std::move(joined), redo, handover);
  take_settings(joined.ranks);
  joined.job = hold_job_open();
  ThroughRanks parties(joined.ranks, machine.ticks());
  Membership& own = joined.membership;
  std::string problem;
  std::optional<JobCollectors>& collectors = joined.collectors;
  try {
    const timeline::Hello& hello = joined.ranks.front().hello;
    own = prepare(hello);
    if (own.settings.profile && own.settings.collectors.empty())
      joined.presence = JobPresence(own.settings.store);
    collectors.emplace(own.settings, [&] {
      return bind_job_socket(SOCK_STREAM, own.settings, hello.one_machine != 0);
    });
  } catch (const std::exception& error) {
    problem = error.what();
  }
  if (own.socket < 0 || !collectors) return parties.welcome(false, problem), std::nullopt;

  try {
    const auto publish = [](const AddressTable& agreed) { publish_run(agreed.run); };
    AddressTable table = agree_on_addresses(parties, {host_name(), own.addresses, 0, &*collectors},
                                            own.settings, std::move(own.run), publish, {});
    if (own.self == NodeId{0} && !table.collectors.empty())
      publish_run(table.run, table.collectors);
    own.run = std::move(table.run);
    own.run.mpi = true;
    own.addresses = std::move(table.addresses);
    take_cores(joined.ranks);  // Which its collectors inherit.
    collectors->start(table.collectors, own.run.id, own.key, own.settings,
                      timeline::peer_of_socket(joined.ranks.front().socket.get()).pid);
    joined.lifeline = collectors->take_lifeline();
    if (joined.lifeline) joined.presence.show(own.run.id);
  } catch (const BadInput& refusal) {
    if (own.self == NodeId{0}) fmt::print(stderr, "lastin: not recording: {}\n", refusal.what());
    return std::nullopt;
  }
  joined.agent_of = agents_at(own.addresses);
  save_handover({own, origin}, handover);
  return joined;
} catch (const Abandoned&) {
  return std::nullopt;
}

}  // namespace lastin::agent
