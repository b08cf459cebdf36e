// A generation for a terminal.
#pragma once

#include "query/commands/why/generation.h"

namespace lastin::query {

enum class Links : std::uint8_t { that_matter, all };

// The answer in sentences, then its chains. With Links::that_matter, only the first chain.
std::string why_text(const Source& source, const Answer& answer, Links links);

// A table of record.chains[chain], from the arrival backwards.
std::string chain_text(const Record& record, std::size_t chain, Links links,
                       std::string_view node_word);

}  // namespace lastin::query
