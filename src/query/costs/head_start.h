// Tells components that run side by side from those that run in sequence. Their critical paths can
// be the same once both wait for a third, so only the start of their loops shows it.
#pragma once

#include "query/steps/components.h"

namespace lastin::query {

// Whether that one did most of a turn's work before it first waited for another. It works for
// `work_share` of its time.
bool has_head_start(const Source& any, std::span<const Component> components, std::size_t self,
                    double work_share);

}  // namespace lastin::query
