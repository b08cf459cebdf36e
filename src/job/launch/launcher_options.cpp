#include "job/launch/launcher_options.h"

#include <regex>

namespace lastin {
namespace {

std::string with_own_copy(const std::string& list, const std::string& library) {
  static const std::regex copy(R"((^|[ :])[\w./+-]*liblastin-mpi\.so(?=$|[ :]))");
  std::string result;
  auto rest = list.begin();
  for (std::sregex_iterator found(list.begin(), list.end(), copy), end; found != end; ++found) {
    result.append(rest, (*found)[1].second).append(library);
    rest = (*found)[0].second;
  }
  return result.append(rest, list.end());
}

// Whether an assignment in that word would set a variable.
bool sets_variables(const std::vector<std::string>& command, std::size_t word) {
  // Those of Open MPI, Hydra, PALS, Flux, srun, aprun, jsrun and containers, and a shell's -c.
  static const std::regex option(R"(--?(x|e|E|g?env|export)(=|$)|(mca_base_env_list|-[a-z]*c)$)");
  const auto is_option = [](const std::string& text) {
    return std::regex_search(text, option, std::regex_constants::match_continuous);
  };
  if (is_option(command[word]) || is_option(command[word - 1])) return true;
  // Back over other assignments, options, and the values of those that take one.
  for (std::size_t i = word; i-- > 0;) {
    if (command[i] == "env" || command[i].ends_with("/env")) return true;
    const bool is_value = i > 0 && (command[i - 1] == "-u" || command[i - 1] == "-C");
    if (!is_value && !command[i].starts_with('-') && command[i].find('=') == std::string::npos)
      break;
  }
  return false;
}

// Hydra takes its options with one dash or two, for one program or, with a g, for all.
bool is_hydra_option(std::string_view word, std::string_view name) {
  if (!word.ends_with(name)) return false;
  word.remove_suffix(name.size());
  return word == "-" || word == "--" || word == "-g" || word == "--g";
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
  for (std::size_t i = 1; i < command.size(); ++i) {
    std::string& word = command[i];
    if (std::smatch found;
        std::regex_search(word, found, assignment) && sets_variables(command, i)) {
      const std::size_t begin = found.position() + found.length();
      const std::size_t size = word.find_first_of(" \t\n,;", begin) - begin;
      word.replace(begin, size, library + ":" + with_own_copy(word.substr(begin, size), library));
    } else if (i > 1 && command[i - 1] == "LD_PRELOAD" && is_hydra_option(command[i - 2], "env")) {
      word = preloading(word, library);
    }
  }
  return command;
}

std::vector<std::string> keeping_variables(std::vector<std::string> command,
                                           const Variables& variables) {
  static const std::regex hydra(R"((^|/)mpi(run|exec)[^/]*$)");
  bool after_hydra = false;
  for (auto word = command.begin(); word + 1 < command.end(); ++word) {
    after_hydra = after_hydra || std::regex_search(*word, hydra);
    if (!after_hydra) continue;
    if (is_hydra_option(*word, "envnone")) {
      word->replace(word->find("none"), std::string::npos, "list");
      word = command.insert(word + 1, names_of(variables));
    } else if (is_hydra_option(*word, "envlist")) {
      word[1] = joined_lists(word[1], ',', names_of(variables));
    }
  }
  return command;
}

}  // namespace lastin
