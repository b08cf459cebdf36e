#include "agent/process/handover.h"

#include "agent/process/symbols.h"
#include "job/environment.h"

namespace lastin::agent {

void save_handover(const Handover& handover, RedoLog& log) {
  const Membership& own = handover.membership;
  ByteWriter out;
  out.fixed(program_of(getpid()).build);
  std::error_code removed;
  out.text(std::filesystem::current_path(removed).string());
  AddressTable{own.run, own.addresses, own.settings.collectors}.encode(out);
  out.text(own.key);
  out.fixed(handover.origin);
  for (char** entry = environ; *entry != nullptr; ++entry) out.text(*entry);
  log.rewrite(out.view());
}

Handover restore_handover(const RedoLog& log, NodeId self, bool one_machine) {
  const std::string bytes = log.contents();
  ByteReader in(bytes);
  if (in.fixed<std::uint64_t>() != program_of(getpid()).build)
    throw BadInput("lastin-agent has been replaced since the job began");
  std::error_code removed;
  std::filesystem::current_path(in.text(), removed);
  AddressTable table = AddressTable::decode(in);
  table.run.mpi = true;
  Handover handover{{.self = self,
                     .run = std::move(table.run),
                     .addresses = std::move(table.addresses),
                     .key = std::string(in.text())},
                    in.fixed<HostView::Reading>()};
  clearenv();
  while (!in.done()) {
    const std::string entry(in.text());
    if (const std::size_t equals = entry.find('='); equals != std::string::npos)
      setenv(entry.substr(0, equals).c_str(), &entry[equals + 1], 0);
  }
  handover.membership.settings = rank_settings(one_machine);
  handover.membership.settings.collectors = std::move(table.collectors);
  return handover;
}

}  // namespace lastin::agent
