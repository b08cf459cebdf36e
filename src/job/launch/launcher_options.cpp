#include "job/launch/launcher_options.h"

#include <algorithm>
#include <regex>
#include <span>

#include "job/launch/children.h"

namespace lastin {
namespace {

// Every repeat in this file's patterns has a bound, since std::regex recurses for each character,
// and a word may be a script or a list of thousands of hosts.

std::string with_own_copy(const std::string& list, const std::string& library) {
  static const std::regex no_part_of_a_path(R"([^\w./+-])");
  std::string result;
  for (std::size_t begin = 0; begin < list.size();) {
    const std::size_t end = std::min(list.find_first_of(" :", begin), list.size());
    const std::string item = list.substr(begin, end - begin);
    const bool is_copy =
        item.ends_with("liblastin-mpi.so") && !std::regex_search(item, no_part_of_a_path);
    result.append(is_copy ? library : item).append(list, end, 1);
    begin = end + 1;
  }
  return result;
}

// Hydra takes its options with one dash or two, for one program or, with a g, for all.
bool is_hydra_option(std::string_view word, std::string_view name) {
  if (!word.ends_with(name)) return false;
  word.remove_suffix(name.size());
  return word == "-" || word == "--" || word == "-g" || word == "--g";
}

// How many of the next words belong to that option of mpirun's or srun's. Most take one.
std::size_t values_of(const std::vector<std::string>& command, std::size_t option) {
  static const std::regex none(
      R"(-[Nnc]\d{1,9}|-[lvVqOu]|--?(g?env(none|all)|oversubscribe|overcommit|allow-run-as-root|verbose|)"
      R"(quiet|label|exclusive|exact|overlap|pty|unbuffered|profile|nolocal|no-?oversubscribe|pernode|)"
      R"(prepend-rank|pmi-port|skip-launch-node|print-[a-z-]{1,40}|(en|dis)able-[a-z-]{1,40}|)"
      R"(report-bindings|)"
      R"(display-[a-z-]{1,40}|(tag|timestamp)-output|use-hwthread-cpus|))");
  static const std::regex two(R"(--?(g|prte|pmix|o)?mca)");
  const std::string& word = command[option];
  if (word.find('=') != std::string::npos || std::regex_match(word, none)) return 0;
  const std::string next = option + 1 < command.size() ? command[option + 1] : "-";
  if (is_hydra_option(word, "env")) return next.find('=') == std::string::npos ? 2 : 1;
  return std::regex_match(word, two) ? 2 : next.starts_with('-') ? 0 : 1;
}

// Which words lie between an mpirun or srun, or one of its colons, and the program that it starts.
std::vector<bool> launchers_words(const std::vector<std::string>& command) {
  static const std::regex launcher(R"((^|/)(mpi(run|exec)[^/]{0,255}|orterun|prterun|srun)$)");
  const auto names_programs = [](const std::string& word) {
    return word.ends_with("-configfile") || word == "--app";
  };
  std::vector<bool> own(command.size());
  bool launched = false;
  for (std::size_t i = 0; i < command.size(); ++i) {
    const bool is_launcher =
        !command[i].starts_with('-') && std::regex_search(command[i], launcher);
    if (!is_launcher && !(launched && command[i] == ":")) continue;
    launched = true;
    std::size_t program = i + 1;
    while (program < command.size() && command[program].starts_with('-')) {
      program += 1 + values_of(command, program);
    }
    // With no program after them, an unknown option has been given that as its value.
    const bool has_program =
        program < command.size() || std::ranges::any_of(command, names_programs);
    for (; has_program && i + 1 < std::min(program, command.size()); ++i) own[i + 1] = true;
  }
  return own;
}

// Whether that word after a -c is a shell's script. flock, script, su and the like take one too.
bool runs_a_program(const std::vector<std::string>& command, std::size_t word) {
  static const std::regex shell(R"((^|/)([abdkz]|ba|da|t?c)?sh$)");
  static const std::regex gap(R"([\s;]{1,255})");
  const auto is_shell = [](const std::string& name) { return std::regex_search(name, shell); };
  const std::string& script = command[word];
  return std::ranges::any_of(std::span(command).first(word), is_shell) ||
         std::any_of(std::sregex_token_iterator(script.begin(), script.end(), gap, -1), {},
                     is_program);
}

// Whether an assignment in that word would set a variable.
bool sets_variables(const std::vector<std::string>& command, std::size_t word, bool launchers) {
  // Those of Open MPI, Hydra, PALS, Flux, srun, aprun, jsrun and containers.
  static const std::regex option(R"(--?(x|e|E|g?env|export)(=|$)|mca_base_env_list$)");
  static const std::regex script_option(R"(-[a-z]{0,26}c)");
  const auto is_option = [](const std::string& text) {
    return std::regex_search(text, option, std::regex_constants::match_continuous);
  };
  const auto rest = command.begin() + static_cast<std::ptrdiff_t>(word);
  if (is_option(command[word]) || is_option(command[word - 1])) {
    // Their programs need not be on this host. Any other launcher, such as a site's own, is known
    // by having one to start.
    static const std::regex other(
        R"((^|/)(flux|aprun|jsrun|apptainer|singularity|shifter|docker|podman[^/]{0,255})$)");
    const auto is_other = [](const std::string& name) { return std::regex_search(name, other); };
    const bool has_more = rest + 1 != command.end() && rest[1] != ":";
    return launchers || (has_more && std::any_of(command.begin(), rest, is_other)) ||
           std::any_of(rest + 1, std::find(rest, command.end(), ":"), is_program);
  }
  if (std::regex_match(command[word - 1], script_option) && runs_a_program(command, word))
    return true;
  // Back over other assignments, options, and the values of those that take one.
  for (std::size_t i = word; i-- > 0;) {
    if (command[i] == "env" || command[i].ends_with("/env")) return true;
    const bool is_value = i > 0 && (command[i - 1] == "-u" || command[i - 1] == "-C");
    if (!is_value && !command[i].starts_with('-') && command[i].find('=') == std::string::npos)
      break;
  }
  return false;
}

}  // namespace

std::string joined_lists(const std::string& first, char separator, const std::string& second) {
  return first.empty() || second.empty() ? first + second : first + separator + second;
}

std::string names_of(const Variables& variables) {
  std::string names;
  for (const auto& [name, value] : variables) names = joined_lists(names, ',', name);
  return names;
}

std::string preloading(const std::string& list, const std::string& library) {
  return joined_lists(with_own_copy(list, library), ':', library);
}

std::vector<std::string> keeping_preload(std::vector<std::string> command,
                                         const std::string& library) {
  static const std::regex assignment(R"((^|[\s,;=])LD_PRELOAD=(?=[^\s,;]))");
  const std::vector<bool> launchers = launchers_words(command);
  for (std::size_t i = 1; i < command.size(); ++i) {
    std::string& word = command[i];
    if (std::smatch found;
        std::regex_search(word, found, assignment) && sets_variables(command, i, launchers[i])) {
      const std::size_t begin = found.position() + found.length();
      const std::size_t size = word.find_first_of(" \t\n,;", begin) - begin;
      word.replace(begin, size, library + ":" + with_own_copy(word.substr(begin, size), library));
    } else if (i > 1 && command[i - 1] == "LD_PRELOAD" && is_hydra_option(command[i - 2], "env") &&
               sets_variables(command, i - 1, launchers[i])) {
      word = preloading(word, library);
    }
  }
  return command;
}

std::vector<std::string> keeping_variables(std::vector<std::string> command,
                                           const Variables& variables) {
  const std::vector<bool> launchers = launchers_words(command);
  // From the end, so that a new word moves none that is yet to come.
  for (std::size_t i = command.size(); i-- > 0;) {
    if (!launchers[i]) continue;
    const auto word = command.begin() + static_cast<std::ptrdiff_t>(i);
    if (is_hydra_option(*word, "envnone")) {
      word->replace(word->find("none"), std::string::npos, "list");
      command.insert(word + 1, names_of(variables));
    } else if (is_hydra_option(*word, "envlist") && i + 1 < command.size()) {
      word[1] = joined_lists(word[1], ',', names_of(variables));
    }
  }
  return command;
}

}  // namespace lastin
