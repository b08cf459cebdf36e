#include "net/ticket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <limits>

namespace lastin {
namespace {

constexpr const char* kNodeVariable = "LASTIN_NODE";
constexpr const char* kNodesVariable = "LASTIN_NODES";
constexpr const char* kSocketVariable = "LASTIN_SOCKET_FD";
constexpr const char* kObituaryVariable = "LASTIN_OBITUARY_FD";
constexpr const char* kTicketVariable = "LASTIN_TICKET_FD";
constexpr std::string_view kFormat = "lastin ticket 1";

std::string read_all(int fd) {
  struct stat status {};
  if (fstat(fd, &status) != 0) return "";
  std::string bytes(static_cast<std::size_t>(status.st_size), '\0');
  return pread(fd, bytes.data(), bytes.size(), 0) == status.st_size ? bytes : "";
}

int whole_variable(const char* name) {
  return static_cast<int>(number_variable(name, 0, std::numeric_limits<int>::max()).value_or(-1));
}

}  // namespace

Ticket::Ticket(const Roster& roster, std::string_view key)
    : file_(checked(memfd_create("lastin-ticket", MFD_CLOEXEC), "memfd_create")),
      nodes_(roster.run.nodes) {
  ByteWriter out;
  out.bytes(std::string(nodes_, '\0'));
  out.bytes(kFormat);
  out.text(key);
  roster.encode(out);
  checked(write(file_.get(), out.view().data(), out.size()), "cannot write the nodes' ticket");
}

Variables Ticket::hand_over(const Membership& node) const {
  for (const int kept : {node.socket, node.obituary_file, file_.get()}) fcntl(kept, F_SETFD, 0);
  return {{kNodeVariable, std::to_string(raw(node.self))},
          {kNodesVariable, std::to_string(nodes_)},
          {kSocketVariable, std::to_string(node.socket)},
          {kObituaryVariable, std::to_string(node.obituary_file)},
          {kTicketVariable, std::to_string(file_.get())}};
}

bool Ticket::used() const { return read_all(file_.get()).find_first_not_of('\0') < nodes_; }

std::optional<Membership> Ticket::use() {
  const int fd = whole_variable(kTicketVariable);
  if (fd < 0) return std::nullopt;
  const auto node = static_cast<std::size_t>(whole_variable(kNodeVariable));
  const auto nodes = static_cast<std::size_t>(whole_variable(kNodesVariable));
  const std::string bytes = read_all(fd);
  if (node >= nodes || nodes > bytes.size() || bytes.compare(nodes, kFormat.size(), kFormat) != 0) {
    throw BadInput(
        "the files that `lastin run` passed on are closed, or of another version; have any "
        "wrapper keep its open files, and use the lastin that this program was built with");
  }
  // A second program under the same run id would give the run's logs two authors.
  if (bytes[node] != 0) {
    throw BadInput(fmt::format(
        "node {} has joined this run before; give each Runtime a `lastin run` of its own", node));
  }
  checked(pwrite(fd, "\1", 1, static_cast<off_t>(node)), "cannot mark the ticket");

  ByteReader in(std::string_view(bytes).substr(nodes + kFormat.size()));
  std::string key(in.text());
  Roster roster = Roster::decode(in);
  const int socket = whole_variable(kSocketVariable);
  checked(fcntl(socket, F_SETFD, FD_CLOEXEC), "the socket from `lastin run` is closed");
  const int obituary_file = whole_variable(kObituaryVariable);
  for (const int own : {fd, obituary_file}) fcntl(own, F_SETFD, FD_CLOEXEC);
  return Membership{static_cast<NodeId>(node),
                    std::move(roster.run),
                    std::move(roster.addresses),
                    socket,
                    std::move(key),
                    settings_from_environment(),
                    obituary_file};
}

}  // namespace lastin
