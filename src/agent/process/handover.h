// What a keeper learnt as its job began, for one that the ranks start after all of their host's
// helpers were killed. It lies in a redo log, whose file the lowest rank holds.
#pragma once

#include "agent/host_view.h"
#include "base/redo_log.h"
#include "job/membership.h"

namespace lastin::agent {

struct Handover {
  Membership membership;  // Without its socket.
  HostView::Reading origin;
};

// With this process's variables and working folder.
void save_handover(const Handover& handover, RedoLog& log);
// Makes those this process's. Throws BadInput if another build of this program has saved it.
Handover restore_handover(const RedoLog& log, NodeId self, bool one_machine);

}  // namespace lastin::agent
