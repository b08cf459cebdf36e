// Flags that several commands share. What they are bound to must outlive the parsing.
#pragma once

#include <CLI/App.hpp>
#include <string>

#include "job/launch/placement.h"
#include "job/membership.h"
#include "store/reader/store.h"

namespace lastin::cli {

// CLI11 takes a word such as [1,2] for a list. So main() puts this before each word of a program's
// command, and add_command_option() takes it off again.
inline constexpr char kVerbatimMark = '\x1f';
// The words after --, for a command that runs them.
void add_command_option(CLI::App& command, const std::string& name, std::vector<std::string>& words,
                        const std::string& help);
// --store, or else its variable.
CLI::Option* add_store_folder_option(CLI::App& command, std::filesystem::path& dir);
// --store, --collectors and --key-file. A variable stands in for each that is not given, and for
// those of add_recording_options().
void add_store_options(CLI::App& command, StoreAddress& address);
// --run, for a command that reads. An empty name means the newest run.
void add_run_option(CLI::App& command, std::string& name);
void add_json_flag(CLI::App& command, bool& json);
// --network and --ports.
void add_network_options(CLI::App& command, RunSettings& settings);
// --run for a new run, --profile, --buffer-records, --tie-us and the rest of RunSettings.
void add_recording_options(CLI::App& command, std::string& name, RunSettings& settings);
// --hosts, --host-index, --port and --grace.
void add_placement_options(CLI::App& command, PlacementOptions& options);
// A flag for a length of time, from `least` to `most` units, with fractions.
CLI::Option* add_time_option(CLI::App& command, const std::string& flag, Nanos& value, Nanos unit,
                             double least, double most, const std::string& help);

}  // namespace lastin::cli
