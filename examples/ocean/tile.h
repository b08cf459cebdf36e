// One node's square of a periodic shallow-water sea on a staggered grid. Knows nothing of lastin.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace ocean {

enum class Side { west, east, south, north };

// A square of cells with a rim of one more, the halo, which mirrors the neighbours' edges.
class Field {
 public:
  explicit Field(int size) : size_(size), cells_((size + 2) * (size + 2)) {}
  // Coordinates run from -1 to size.
  double& operator()(int x, int y) { return cells_[(y + 1) * (size_ + 2) + x + 1]; }
  // The outermost own cells on that side.
  std::vector<double> edge(Side side);
  void set_halo(Side side, std::span<const std::byte> neighbours_edge);

 private:
  double& along(Side side, int index, int depth);

  int size_;
  std::vector<double> cells_;
};

struct Budget {
  double volume = 0;
  double energy = 0;
};

class Tile {
 public:
  // The tile at (column, row) of a sea that starts at rest, with one hump of water.
  Tile(int size, int column, int row, int columns, int rows);

  // Accelerates the water down the surface's slope. Reads the east and north halos of `height`.
  void momentum(double drag);
  // Moves the surface by what flows in. Reads the west halo of `u` and the south halo of `v`.
  void continuity();
  Budget budget();

  Field height;
  Field u;  // Eastward flow through each cell's east face.
  Field v;  // Northward flow through its north face.

 private:
  int size_;
};

}  // namespace ocean
