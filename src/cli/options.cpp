#include "cli/options.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "cli/decimal.h"
#include "job/environment.h"
#include "job/launch/family.h"
#include "job/launch/users_variables.h"

namespace lastin::cli {
namespace {

CLI::Option* add_number_option(CLI::App& command, const std::string& flag, double initial,
                               double least, double most, const std::string& help,
                               const std::function<void(double)>& set) {
  const auto check_and_set = [=](double given) {
    if (!(given >= least && given <= most)) {
      throw CLI::ValidationError(flag, fmt::format("give a number from {} to {}", least, most));
    }
    set(given);
  };
  return command.add_option_function<double>(flag, check_and_set, help)
      ->type_name("X")
      ->default_str(fmt::to_string(initial));
}

// Once the flags are parsed. CLI11's own way passes over some bad values in silence, and would set
// a variable for the store against a flag for collectors.
void take_missing_from_variables(CLI::App& command) {
  // Inside another launcher's job, they describe that one's run.
  if (is_inside_a_job()) return;
  const auto take = [&](const char* flag, const char* name) {
    CLI::Option& option = *command.get_option(flag);
    const std::string value = users_variable(name);
    if (option.count() > 0 || value.empty()) return;
    try {
      option.add_result(value)->run_callback();
    } catch (const CLI::ParseError& error) {
      throw BadInput(fmt::format("{} is \"{}\": {}", name, value, error.what()));
    }
  };
  if (command.get_option_no_throw("--profile") != nullptr) {
    take("--run", kRunVariable);
    take("--profile", kProfileVariable);
    take("--leftover-dir", kLeftoverVariable);
    for (const NumericSetting& one : numeric_settings()) take(one.flag, one.variable);
  }
  if (command.get_option_no_throw("--collectors") == nullptr)
    return take("--store", kStoreVariable);
  take("--key-file", kKeyFileVariable);
  if (command.count("--store") == 0) take("--collectors", kCollectorsVariable);
  if (command.count("--collectors") == 0) return take("--store", kStoreVariable);
  if (command.count("--key-file") == 0) {
    throw BadInput(fmt::format("{} needs --key-file or {}", kCollectorsVariable, kKeyFileVariable));
  }
}

}  // namespace

void add_command_option(CLI::App& command, const std::string& name, std::vector<std::string>& words,
                        const std::string& help) {
  command.add_option(name, words, help)->required()->transform([](const std::string& word) {
    return word.substr(word.starts_with(kVerbatimMark) ? 1 : 0);
  });
  command.positionals_at_end();
}

CLI::Option* add_store_folder_option(CLI::App& command, std::filesystem::path& dir) {
  command.callback([&command] { take_missing_from_variables(command); });
  return command.add_option("--store", dir, "The store's folder, which all of a job's hosts share")
      ->type_name("DIR")
      ->default_str("./lastin-data");
}

void add_store_options(CLI::App& command, StoreAddress& address) {
  auto* store = add_store_folder_option(command, address.dir);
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
  command
      .add_option("--run", name,
                  "NAME, NAME@ID, or for some commands 'exp-*' (default: the newest run)")
      ->type_name("NAME");
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print one JSON object a line");
}

CLI::Option* add_time_option(CLI::App& command, const std::string& flag, Nanos& value, Nanos unit,
                             double least, double most, const std::string& help) {
  const auto scale = static_cast<double>(unit);
  return add_number_option(command, flag, static_cast<double>(value) / scale, least, most, help,
                           [&value, scale](double given) { value = std::llround(given * scale); });
}

void add_placement_options(CLI::App& command, PlacementOptions& options) {
  auto* hosts = command
                    .add_option("--hosts", options.hosts,
                                "The machines on each of which this command is started")
                    ->type_name("HOST[:PORT],...")
                    ->delimiter(',')
                    ->allow_extra_args(false);
  auto* index =
      command.add_option("--host-index", options.host_index, "Which of them this is, from 0")
          ->transform(without_leading_zeros)
          ->type_name("I");
  hosts->needs(index);
  index->needs(hosts);
  command
      .add_option("--port", options.first_port,
                  "The first UDP port of this machine's nodes (default: any)")
      ->transform(without_leading_zeros)
      ->check(CLI::Range(1, 65'535));
  add_time_option(command, "--grace", options.grace_ns, kSecond, 0, 1e6,
                  "Seconds that nodes get to exit after a failure or a signal");
}

void add_network_options(CLI::App& command, RunSettings& settings) {
  command
      .add_option_function<std::string>(
          "--network",
          [&settings](const std::string& text) { settings.network = SiteNetwork(text); },
          "The interface or subnet between hosts (default: that of each host's name)")
      ->envname(kNetworkVariable)
      ->type_name("NAME|SUBNET");
  command
      .add_option_function<std::string>(
          "--ports", [&settings](const std::string& text) { settings.ports = PortRange(text); },
          "The UDP and TCP ports that hosts may listen on for each other (default: any)")
      ->envname(kPortsVariable)
      ->type_name("FIRST-LAST");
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
  const auto set_transport = [&settings](const std::string& value) {
    // Not CLI11's check, which would pass over a bad value of the variable in silence.
    if (value != "auto" && value != "udp") {
      throw CLI::ValidationError(fmt::format("--transport or {}", kTransportVariable),
                                 "give auto or udp");
    }
    settings.transport = value == "udp" ? Transport::udp : Transport::automatic;
  };
  command
      .add_option_function<std::string>("--transport", set_transport,
                                        "With udp, a host's processes share no memory or clock")
      ->envname(kTransportVariable)
      ->type_name("auto|udp")
      ->default_str("auto");
  add_network_options(command, settings);
  for (const NumericSetting& one : numeric_settings()) {
    add_number_option(command, one.flag, one.get(settings), one.least, one.most, one.help,
                      [&settings, &one](double value) {
                        if (one.whole && value != std::floor(value)) {
                          throw CLI::ValidationError(one.flag, "give a whole number");
                        }
                        one.set(settings, value);
                      })
        ->type_name(one.whole ? "N" : "X");
  }
  command
      .add_option("--leftover-dir", settings.leftover_dir,
                  "Where to leave undelivered records for `lastin recover`")
      ->check(CLI::ExistingDirectory)
      ->default_str(".");
}

}  // namespace lastin::cli
