#include "probe/mpi/name_service.h"

#include <poll.h>

#include <cinttypes>
#include <cstdio>
#include <string_view>

#include "probe/mpi/hydra_job.h"
#include "probe/mpi/wait_until.h"
#include "timeline/handshake.h"

namespace lastin::mpi {
namespace {

constexpr const char* kYes = "yes";
constexpr const char* kNo = "no";

using Line = std::array<char, MPI_MAX_PORT_NAME>;

// The reply's fields, each with a space after it. The library itself needs the launcher's answers,
// and would take a late one for its own, so this waits for as long as the launcher lives.
Line ask_hydra(const char* command, const char* name, const char* value = nullptr) {
  const int socket = pmi_socket();
  Line line{};
  const int length =
      std::snprintf(line.data(), line.size(), "cmd=%s_name service=%s%s%s\n", command, name,
                    value != nullptr ? " port=" : "", value != nullptr ? value : "");
  if (!timeline::send_all(socket, line.data(), length)) return {};
  line = {};
  pollfd reply{socket, POLLIN, 0};
  char next = 0;
  for (std::size_t size = 0; next != '\n'; size = std::min(size + 1, line.size() - 2)) {
    if (TEMP_FAILURE_RETRY(poll(&reply, 1, -1)) < 0 || !timeline::receive_all(socket, &next, 1))
      return {};
    line[size] = next != '\n' ? next : ' ';
  }
  return line;
}

bool has(const Line& reply, const char* field) {
  return std::strstr(reply.data(), field) != nullptr;
}

}  // namespace

NameService::NameService(const Launcher* launcher, std::uint64_t job)
    : hydra_(launcher == kHydra), job_(job) {
  if (hydra_) return;
  // MPI 3 raises the error on the world, and MPI 4 on the self.
  for (auto& [comm, handler] : saved_) {
    PMPI_Comm_get_errhandler(comm, &handler);
    PMPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  }
  // Or the names would go to any ompi-server, which may be dead.
  PMPI_Info_create(&within_job_);
  PMPI_Info_set(within_job_, "range", "nspace");
}

NameService::~NameService() {
  if (hydra_) return;
  PMPI_Info_free(&within_job_);
  for (auto& [comm, handler] : saved_) {
    PMPI_Comm_set_errhandler(comm, handler);
    PMPI_Errhandler_free(&handler);
  }
}

bool NameService::publish(const char* what, int rank, bool answer) const {
  const char* const value = answer ? kYes : kNo;
  return hydra_ ? has(ask_hydra("publish", name(what, rank).data(), value), " rc=0 ")
                : PMPI_Publish_name(name(what, rank).data(), within_job_, value) == MPI_SUCCESS;
}

void NameService::withdraw(const char* what, int rank) const {
  ask_hydra("unpublish", name(what, rank).data());
}

bool NameService::await(const char* what, int rank, int limit_ms) const {
  bool yes = false;
  // Hydra 4.0's name server reports success for a name that it lacks.
  const auto found = [&] {
    if (hydra_) {
      const Line reply = ask_hydra("lookup", name(what, rank).data());
      return (yes = has(reply, " port=yes ")) || has(reply, " port=no ");
    }
    Line value{};
    if (PMPI_Lookup_name(name(what, rank).data(), within_job_, value.data()) != MPI_SUCCESS)
      return false;
    return (yes = std::string_view(value.data()) == kYes) || std::string_view(value.data()) == kNo;
  };
  return wait_until(found, limit_ms) && yes;
}

std::array<char, 64> NameService::name(const char* what, int rank) const {
  std::array<char, 64> text{};
  std::snprintf(text.data(), text.size(), "lastin-%" PRIx64 "-%s-%d", job_, what, rank);
  return text;
}

}  // namespace lastin::mpi
