// Turns this process's return addresses into functions and, given debug information, lines.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct Dwfl;
struct Dwfl_Module;

namespace lastin::mpi {

struct Place {
  std::string function;  // For code without a symbol, its file and offset.
  std::string file;      // Empty without debug information.
  int line = 0;
  auto operator<=>(const Place&) const = default;
};

// Adds to a hash of a sequence.
constexpr std::uint64_t mixed(std::uint64_t hash, std::uint64_t more) {
  return (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9 + more;
}

// "ns::Solver::step(int) [clone .isra.0]" becomes "Solver::step", "__ocean_MOD_step" "ocean::step".
std::string plain_function_name(const char* symbol);

class Symbols {
 public:
  Symbols();

  // Innermost first: there are several if the call was inlined.
  const std::vector<Place>& places(std::uintptr_t return_address);
  // The same in every process that runs this code, wherever it is loaded.
  std::uint64_t identity(std::uintptr_t address);

 private:
  struct Function {
    std::uintptr_t begin;
    std::uintptr_t end;
    const char* symbol;
  };
  Dwfl_Module* module_of(std::uintptr_t address);
  std::string function_at(Dwfl_Module* module, std::uintptr_t address);

  std::unique_ptr<Dwfl, void (*)(Dwfl*)> session_;
  std::map<std::uintptr_t, Dwfl_Module*> modules_;  // By load address.
  // The library's own look-up scans all symbols: a millisecond each in a large program.
  std::map<Dwfl_Module*, std::vector<Function>> functions_;
  std::map<std::uintptr_t, std::vector<Place>> places_;
};

}  // namespace lastin::mpi
