#include "agent/stacks/function_names.h"

#include <cxxabi.h>

#include <cstdlib>
#include <memory>
#include <string_view>

namespace lastin::agent {
namespace {

constexpr std::size_t kNowhere = std::string_view::npos;
constexpr std::string_view kCapitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

// Without arguments, a return type, and all scopes but the innermost.
std::string cpp_name(std::string_view demangled) {
  std::string name;
  int depth = 0;
  for (const char c : demangled) {
    if (c == '(' || c == '<' || c == '[') ++depth;
    if (depth == 0) name += c;
    if (depth > 0 && (c == ')' || c == '>' || c == ']')) --depth;
  }
  name.erase(name.find_last_not_of(' ') + 1);
  if (name.ends_with(" const")) name.resize(name.size() - 6);
  name.erase(0, name.rfind(' ') + 1);
  if (const auto scope = name.rfind("::"); scope != kNowhere && scope > 0) {
    if (const auto outer = name.rfind("::", scope - 1); outer != kNowhere) name.erase(0, outer + 2);
  }
  return name.starts_with("::") ? name.substr(2) : name;
}

std::string in_module(std::string_view module, std::string_view procedure) {
  if (procedure.starts_with(module.substr(0, module.rfind("_mod")))) return std::string(procedure);
  return std::string(module) + "::" + std::string(procedure);
}

std::string fortran_or_c_name(std::string_view symbol) {
  // GCC: __module_MOD_procedure
  if (const auto mark = symbol.find("_MOD_", 2); mark != kNowhere && symbol.starts_with("__")) {
    return in_module(symbol.substr(2, mark - 2), symbol.substr(mark + 5));
  }
  // Flang: _QMmoduleFhostPprocedure, in which only the tags are capitals.
  if (symbol == "_QQmain") return "MAIN";
  if (const auto tag = symbol.rfind('P'); tag != kNowhere && symbol.starts_with("_Q")) {
    const std::size_t length = symbol[2] == 'M' ? symbol.find_first_of(kCapitals, 3) - 3 : 0;
    return in_module(symbol.substr(3, length), symbol.substr(tag + 1));
  }
  // Cray's OpenMP regions: procedure$module__cray$mt$p0001
  symbol = symbol.substr(0, std::min(symbol.find("_cray$"), symbol.find("$ck_")));
  const std::string_view bare = symbol.substr(0, symbol.find_last_not_of('_') + 1);
  if (bare == symbol) return std::string(symbol);
  // Cray: procedure$host$module_
  if (const auto mark = bare.find('$'); mark != kNowhere) {
    return in_module(bare.substr(bare.rfind('$') + 1), bare.substr(0, mark));
  }
  // Intel: module_mp_procedure_, and module_mp_host_IP_procedure_
  const std::size_t host = bare.find("_IP_");
  const std::size_t module = bare.find("_mp_");
  if (const std::size_t mark = std::min(host, module); mark != kNowhere) {
    return in_module(bare.substr(0, mark), bare.substr((host != kNowhere ? host : module) + 4));
  }
  return std::string(bare);
}

}  // namespace

std::string plain_function_name(const char* symbol) {
  // What follows is a version, or tells a compiler's copies apart.
  const std::string_view whole = symbol;
  const std::string stem(whole.substr(0, whole.find_first_of(".@")));
  const std::unique_ptr<char, void (*)(void*)> demangled(
      stem.starts_with("_Z") ? abi::__cxa_demangle(stem.c_str(), nullptr, nullptr, nullptr)
                             : nullptr,
      std::free);
  const std::string name = demangled ? cpp_name(demangled.get()) : fortran_or_c_name(stem);
  return name.empty() ? symbol : name;
}

}  // namespace lastin::agent
