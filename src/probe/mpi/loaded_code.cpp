#include "probe/mpi/loaded_code.h"

#include <link.h>

#include "probe/mpi/flat_map.h"
#include "probe/mpi/preload/loaded_object.h"
#include "probe/mpi/preload/mapped_files.h"
#include "probe/mpi/process.h"

namespace lastin::mpi {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): under `notes_mutex`.
constinit FlatMap<std::uint16_t> modules;  // By a hash of the file's name and the load address.
constinit FlatMap<bool> layers;            // These two are by load address.
constinit FlatMap<bool> programs;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

std::uint16_t add_module_at(std::uintptr_t address, std::string_view loaders_name) {
  const MappedFile file(address);
  return process.writer->add_module(file.path() != nullptr ? file.path() : loaders_name);
}

}  // namespace

// Not dladdr, which searches the file's symbols too.
Code::Code(std::uintptr_t address) : address_(address) {
  LoadedObject::visit_holder(
      address,
      [](dl_phdr_info* object, std::size_t, void* wanted) {
        Code& code = *static_cast<Code*>(wanted);
        for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (part.p_type == PT_LOAD &&
              code.address_ - object->dlpi_addr - part.p_vaddr < part.p_memsz) {
            code.file_ = object->dlpi_name;
            code.base_ = object->dlpi_addr;
            code.known_ = true;
            return 1;
          }
        }
        return 0;
      },
      this);
}

std::uint16_t Code::module() const {
  if (!known_) return 0;
  const Lock lock(process.notes_mutex);
  std::uint16_t* module = modules.insert(timeline::mixed(timeline::hash_bytes(file_), base_));
  if (module != nullptr && *module == 0) *module = add_module_at(address_, file_);
  return module != nullptr ? *module : 0;
}

bool Code::is_probe() const {
  static const std::uintptr_t own_base = Code(reinterpret_cast<std::uintptr_t>(&modules)).base_;
  return known_ && base_ == own_base;
}

bool Code::in_mpi_layer() const {
  if (!known_) return false;
  {
    const Lock lock(process.notes_mutex);
    if (const bool* known = layers.find(base_)) return *known;
  }
  const bool layer = is_mpi_layer(address_);
  const Lock lock(process.notes_mutex);
  if (bool* kept = layers.insert(base_)) *kept = layer;
  return layer;
}

bool Code::is_programs() const {
  const Lock lock(process.notes_mutex);
  return known_ && (file_.empty() || programs.find(base_) != nullptr);
}

void Code::note_as_programs() const {
  const Lock lock(process.notes_mutex);
  if (known_) programs.insert(base_);
}

}  // namespace lastin::mpi
