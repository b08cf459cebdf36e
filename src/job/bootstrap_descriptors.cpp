#include "job/bootstrap_descriptors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <limits>

#include "os/small_file.h"

namespace lastin {
namespace {

constexpr const char* kNodeVariable = "LASTIN_NODE";
constexpr const char* kNodesVariable = "LASTIN_NODES";
constexpr const char* kSocketVariable = "LASTIN_SOCKET_FD";
constexpr const char* kFailureVariable = "LASTIN_FAILURE_FD";
constexpr const char* kBootstrapVariable = "LASTIN_BOOTSTRAP_FD";
constexpr std::string_view kFormat = "lastin bootstrap 2";

int whole_variable(const char* name) {
  return static_cast<int>(number_variable(name, 0, std::numeric_limits<int>::max()).value_or(-1));
}

}  // namespace

BootstrapDescriptors::BootstrapDescriptors(const AddressTable& table, std::string_view key)
    : file_(checked(memfd_create("lastin-bootstrap", MFD_CLOEXEC), "memfd_create")),
      nodes_(table.run.nodes) {
  ByteWriter out;
  out.bytes(std::string(nodes_, '\0'));
  out.bytes(kFormat);
  out.text(key);
  table.encode(out);
  checked(write(file_.get(), out.view().data(), out.size()),
          "cannot write the nodes' bootstrap file");
}

Variables BootstrapDescriptors::hand_over(const Membership& node) const {
  // A wrapper script may take 3 to 9 for its own.
  const auto inherited = [](int file) {
    return std::to_string(checked(fcntl(file, F_DUPFD, 10), "cannot pass on a file"));
  };
  return {{kNodeVariable, std::to_string(raw(node.self))},
          {kNodesVariable, std::to_string(nodes_)},
          {kSocketVariable, inherited(node.socket)},
          {kFailureVariable, inherited(node.failure_file)},
          {kBootstrapVariable, inherited(file_.get())}};
}

bool BootstrapDescriptors::used() const {
  return read_from(file_.get()).find_first_not_of('\0') < nodes_;
}

std::optional<Membership> BootstrapDescriptors::use() {
  const int fd = whole_variable(kBootstrapVariable);
  if (fd < 0) return std::nullopt;
  const auto node = static_cast<std::size_t>(whole_variable(kNodeVariable));
  const auto nodes = static_cast<std::size_t>(whole_variable(kNodesVariable));
  const std::string bytes = read_from(fd);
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
  checked(pwrite(fd, "\1", 1, static_cast<off_t>(node)), "cannot mark the bootstrap file");

  ByteReader in(std::string_view(bytes).substr(nodes + kFormat.size()));
  std::string key(in.text());
  AddressTable table = AddressTable::decode(in);
  const int socket = whole_variable(kSocketVariable);
  checked(fcntl(socket, F_SETFD, FD_CLOEXEC), "the socket from `lastin run` is closed");
  const int failure_file = whole_variable(kFailureVariable);
  for (const int own : {fd, failure_file}) fcntl(own, F_SETFD, FD_CLOEXEC);
  return Membership{static_cast<NodeId>(node),
                    std::move(table.run),
                    std::move(table.addresses),
                    socket,
                    std::move(key),
                    settings_from_environment(),
                    failure_file};
}

}  // namespace lastin
