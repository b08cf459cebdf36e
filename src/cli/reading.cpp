#include "cli/reading.h"

#include <cstdio>
#include <system_error>

#include "cli/decimal.h"
#include "query/commands/profile/profile.h"
#include "query/steps/components.h"

namespace lastin::cli {

Reader& Reading::reader() {
  if (!reader_) reader_ = open_store(store);
  return *reader_;
}

std::optional<StepChoice> Reading::choice() const {
  if (!step_at) return std::nullopt;
  return {{*step_at, first_step.value_or(Generation{1}), first_generation.value_or(Generation{})}};
}

std::optional<NodeSet> Reading::ranks_in(const RunInfo& job) {
  if (!component) return std::nullopt;
  return query::ranks_of_component(reader(), job, *component);
}

query::Source Reading::source() {
  if (!step_at && !component) return query::open_barrier(reader(), run, barrier);
  if (!barrier.empty() && barrier != query::kStep) {
    throw BadInput(std::string(step_at ? "--step-at" : "--component") +
                   " chooses steps; give `step` in place of the barrier");
  }
  std::optional<StepChoice> chosen = choice();
  if (!chosen) return query::open_component(reader(), run, component.value());
  chosen->ranks = ranks_in(reader().find_run(run).info).value_or(NodeSet());
  return query::cut_steps(reader(), run, *chosen, range.to);
}

query::Source Reading::main_source() {
  return step_at || component ? source() : query::open_main_barrier(reader(), run, barrier);
}

std::vector<query::Source> Reading::sources() {
  return step_at || component ? std::vector{source()}
                              : query::open_barriers(reader(), run, barrier);
}

query::OpenJob Reading::job_opener() {
  reader();
  return [one = *this](const std::string& job) mutable {
    one.run = job;
    one.range = {};
    return one.step_at || one.component ? one.source()
                                        : query::open_job_barrier(one.reader(), job, one.barrier);
  };
}

std::optional<query::Experiment> Reading::experiment() {
  auto found = query::open_experiment(reader(), run, job_opener(), choice());
  if (found) std::fputs(found->left_out_text().c_str(), stderr);
  return found;
}

void add_step_options(CLI::App& command, Reading& reading) {
  CLI::Option* at =
      command
          .add_option("--step-at", reading.step_at,
                      "Under MPI, begin a step at each MPI call whose path holds this")
          ->type_name("TEXT");
  add_generation_option(command, "--first-step", reading.first_step,
                        "The number of the first such step (default: 1)")
      ->type_name("N")
      ->needs(at);
  add_generation_option(command, "--first-generation", reading.first_generation,
                        "Count such steps from this generation on (default: the first)")
      ->needs(at);
  command.add_option("--component", reading.component, "In a coupled job, whose steps to read")
      ->type_name("NAME");
}

CLI::Option* add_barrier_options(CLI::App& command, Reading& reading) {
  add_store_options(command, reading.store);
  add_run_option(command, reading.run);
  add_step_options(command, reading);
  return command
      .add_option("BARRIER", reading.barrier, "`step`, or one that `lastin barriers` names")
      ->type_name("");
}

// CLI11 would read 010 as eight, and -1 as the largest number.
CLI::Option* add_generation_option(CLI::App& command, const std::string& name,
                                   std::optional<Generation>& generation, const std::string& help) {
  const auto set = [name, &generation](const std::string& text) {
    generation = query::parse_generation(text, name);
  };
  return command.add_option_function<std::string>(name, set, help)->type_name("G");
}

void add_range_options(CLI::App& command, query::Range& range) {
  add_generation_option(command, "--from", range.from, "The first generation (default: the first)");
  add_generation_option(command, "--to", range.to,
                        "The last generation, inclusive (default: the last one known)");
}

CLI::Option* add_routine_option(CLI::App& command, std::optional<std::string>& routine) {
  return command.add_option("--routine", routine, "Only this routine or region, and what it calls")
      ->type_name("NAME");
}

void add_limit_option(CLI::App& command, std::uint64_t& limit, const std::string& help) {
  command.add_option("--limit", limit, help)
      ->type_name("N")
      ->transform(without_leading_zeros)
      ->check(CLI::Range(std::uint64_t{1}, query::kMaxTopRows).description(""))
      ->capture_default_str();
}

void print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "the output could not be written");
  }
}

void print_rows(const query::Listing<query::Json>& rows, bool json,
                const std::function<std::string(const std::vector<query::Json>&)>& as_text) {
  std::string text;
  if (json) {
    for (const query::Json& row : rows.items) text += query::dump(row) + '\n';
  } else if (!rows.items.empty() || rows.doubt.empty()) {
    text = as_text(rows.items);
  }
  print(text);
  if (!rows.doubt.empty()) throw Unsure(rows.doubt);
}

}  // namespace lastin::cli
