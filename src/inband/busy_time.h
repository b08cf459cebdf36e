// What ops a node ran while a message lay unread. A runtime that reads only between ops has not
// stalled for that time.
#pragma once

#include "arrival/busy_time.h"
#include "inband/tracer.h"

namespace lastin {

// Of the ops that have ended since then. The late one stays in the ring as an arrival does.
BusyTime busy_since(Tracer& tracer, LocalTime since);

}  // namespace lastin
