// Which file a blocked thread of this process waits for. It asks only /proc, and never the file's
// own file system, which may be the one that hangs.
#pragma once

#include "timeline/thread_peek.h"

namespace lastin::watch {

// The path is empty unless it is whole and the thread stayed in that one call meanwhile. Sockets
// and unnamed pipes have none.
timeline::Sample::File file_awaited(pid_t thread, const timeline::ThreadPeek::Halt& halt);

}  // namespace lastin::watch
