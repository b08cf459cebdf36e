#include "cli/options.h"

#include <fmt/format.h>

#include <cmath>

namespace lastin::cli {

void add_store_options(CLI::App& command, StoreAddress& address) {
  auto* store = command.add_option("--store", address.dir, "The folder of a one-machine store")
                    ->type_name("DIR")
                    ->default_str("./lastin-data");
  auto* key = command.add_option("--key-file", address.key_file, "The secret, 16 bytes or more")
                  ->type_name("FILE");
  command.add_option("--collectors", address.collectors, "Standing collectors, three or more")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(store)
      ->needs(key);
}

void add_run_option(CLI::App& command, std::string& name) {
  command.add_option("--run", name, "The run to read, NAME or NAME@ID (default: the newest)")
      ->type_name("NAME");
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print one JSON object a line");
}

CLI::Option* add_time_option(CLI::App& command, const std::string& flag, Nanos& value, Nanos unit,
                             double least, double most, const std::string& help) {
  const auto scale = static_cast<double>(unit);
  const auto set = [=, &value](double given) {
    if (std::isnan(given) || given < least || given > most) {
      throw CLI::ValidationError(flag, fmt::format("give a number from {} to {}", least, most));
    }
    value = std::llround(given * scale);
  };
  return command.add_option_function<double>(flag, set, help)
      ->type_name("X")
      ->default_str(fmt::format("{}", static_cast<double>(value) / scale));
}

void add_recording_options(CLI::App& command, std::string& name, RunSettings& settings) {
  command.add_option("--run", name, "A name for the run (default: made from the time)")
      ->type_name("NAME");
  command
      .add_option_function<std::string>(
          "--profile", [&settings](const std::string& value) { settings.profile = value == "on"; },
          "With off, nothing is recorded")
      ->check(CLI::IsMember({"on", "off"}))
      ->default_str("on");
  command
      .add_option("--buffer-records", settings.buffer_records,
                  "Unsaved records that a barrier may hold before it drops")
      ->check(CLI::Range(1, 100'000'000))
      ->capture_default_str();
  add_time_option(command, "--tie-us", settings.tie_ns, kMicro, 0, 1e6,
                  "Ready times this many microseconds apart are a tie");
  add_time_option(command, "--node-timeout", settings.node_timeout_ns, kSecond, 0.1, 1e6,
                  "Seconds of silence after which a node is dead");
  command.add_option("--fan-in", settings.fan_in, "Children of a node in the combining tree")
      ->check(CLI::Range(2, 64))
      ->capture_default_str();
  add_time_option(command, "--stamp-period-ms", settings.stamp_period_ns, kMilli, 0, 1e6,
                  "Milliseconds between kernel transmit stamps on a tree edge");
  command
      .add_option("--leftover-dir", settings.leftover_dir,
                  "Where to leave undelivered records for `lastin recover`")
      ->check(CLI::ExistingDirectory)
      ->default_str(".");
}

}  // namespace lastin::cli
