// A lastin_event is an Origin written out, so that C can copy it and never has to free it.
#pragma once

#include "inband/tracer.h"
#include "lastin/lastin.h"

namespace lastin {

// When it happened, or zero for the run's start.
inline Nanos time_of(const lastin_event& event) { return static_cast<Nanos>(event.opaque[0]); }

class EventCodec {
 public:
  void pack(const Origin& origin, lastin_event* event);
  // Throws std::invalid_argument for one that pack() did not make.
  Origin unpack(const lastin_event* event, const Origin& start);

 private:
  ByteWriter out_;
  PathSummary likely_summary_;
};

}  // namespace lastin
