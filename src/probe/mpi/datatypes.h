// The size and layout of datatypes. The library is asked once for each. Any thread may call.
#pragma once

#include "probe/mpi/communicators.h"

namespace lastin::mpi {

// What a call sends or receives.
struct Payload {
  timeline::SizeClass size{};  // Of a send.
  timeline::Spread spread = 0;
};

class Datatypes {
 public:
  // Only for a call that has accepted them, since an invalid type would reach an error handler.
  Payload payload(auto count, MPI_Datatype type) {
    if (!likely(count != 0)) return {timeline::size_class(0)};
    Layout layout = slot_of(type).load(std::memory_order_relaxed);
    if (!likely(layout.tag == tag_of(type))) layout = ask(type);
    return {timeline::size_class(static_cast<std::uint64_t>(count) * layout.bytes()),
            static_cast<timeline::Spread>(count == 1 ? layout.of_one : layout.of_many)};
  }
  // Before it is freed, since its handle will be used again.
  void forget(MPI_Datatype type) { slot_of(type).store({}, std::memory_order_relaxed); }

 private:
  // One word, so that threads need no lock.
  struct alignas(8) Layout {
    std::uint32_t tag;
    std::uint16_t units;
    std::uint8_t unit_shift;
    std::uint8_t of_one : 4;  // Spreads.
    std::uint8_t of_many : 4;

    [[nodiscard]] std::uint64_t bytes() const { return std::uint64_t{units} << unit_shift; }
  };

  static std::uint32_t tag_of(MPI_Datatype type) {
    return static_cast<std::uint32_t>(bits_of(type));
  }
  std::atomic<Layout>& slot_of(MPI_Datatype type) {
    return slots_[bits_of(type) * 0x9e3779b97f4a7c15 >> 56];
  }

  [[gnu::noinline]] Layout ask(MPI_Datatype type) {
    MPI_Count size = 0;
    MPI_Count lower = 0;
    MPI_Count span = 0;
    MPI_Count stride = 0;
    PMPI_Type_size_x(type, &size);
    PMPI_Type_get_true_extent_x(type, &lower, &span);
    PMPI_Type_get_extent_x(type, &lower, &stride);
    const auto bytes = static_cast<std::uint64_t>(size);
    const auto shift = static_cast<std::uint8_t>(std::bit_width(bytes >> 16));
    const Layout layout{tag_of(type), static_cast<std::uint16_t>(bytes >> shift), shift,
                        timeline::spread_of(size, span),
                        timeline::spread_of(size, std::max({span, stride, -stride}))};
    slot_of(type).store(layout, std::memory_order_relaxed);
    return layout;
  }

  std::array<std::atomic<Layout>, 256> slots_{};
};

inline constinit Datatypes datatypes;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace lastin::mpi
