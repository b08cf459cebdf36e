// A chain crosses a barrier at the arrival that was ready last, and shows the stalls of the one
// that the barrier waited on. If those began sooner, the two ran side by side.
#pragma once

#include "record/record.h"

namespace lastin {

// What the chain lost while a crossed barrier was held up anyway is then no longer unusual. It
// looks at the first `walked` links.
void unmark_hidden_delays(Chain& chain, std::size_t walked);

}  // namespace lastin
