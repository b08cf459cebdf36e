#include "tile.h"

#include <cmath>
#include <cstring>

namespace ocean {
namespace {

// Depth, gravity and cell width are 1. The scheme is stable below 1 / sqrt(2).
constexpr double kTimeStep = 0.5;

}  // namespace

double& Field::along(Side side, int index, int depth) {
  const int across = side == Side::west || side == Side::south ? depth : size_ - 1 - depth;
  return side == Side::west || side == Side::east ? (*this)(across, index) : (*this)(index, across);
}

std::vector<double> Field::edge(Side side) {
  std::vector<double> values(size_);
  for (int i = 0; i < size_; ++i) values[i] = along(side, i, 0);
  return values;
}

void Field::set_halo(Side side, std::span<const std::byte> neighbours_edge) {
  for (int i = 0; i < size_; ++i) {
    std::memcpy(&along(side, i, -1), &neighbours_edge[i * sizeof(double)], sizeof(double));
  }
}

Tile::Tile(int size, int column, int row, int columns, int rows)
    : height(size), u(size), v(size), size_(size) {
  const auto from_centre = [size](int tile, int cell, int tiles) {
    return static_cast<double>((tile * size + cell) % (tiles * size)) / (tiles * size) - 0.5;
  };
  for (int y = 0; y <= size; ++y) {
    for (int x = 0; x <= size; ++x) {
      const double east = from_centre(column, x, columns);
      const double north = from_centre(row, y, rows);
      height(x, y) = std::exp(-100 * (east * east + north * north));
    }
  }
}

void Tile::momentum(double drag) {
  for (int y = 0; y < size_; ++y) {
    for (int x = 0; x < size_; ++x) {
      u(x, y) -= kTimeStep * (height(x + 1, y) - height(x, y) + drag * u(x, y));
      v(x, y) -= kTimeStep * (height(x, y + 1) - height(x, y) + drag * v(x, y));
    }
  }
}

void Tile::continuity() {
  for (int y = 0; y < size_; ++y) {
    for (int x = 0; x < size_; ++x) {
      height(x, y) -= kTimeStep * (u(x, y) - u(x - 1, y) + v(x, y) - v(x, y - 1));
    }
  }
}

Budget Tile::budget() {
  Budget sum;
  for (int y = 0; y < size_; ++y) {
    for (int x = 0; x < size_; ++x) {
      sum.volume += height(x, y);
      sum.energy += (height(x, y) * height(x, y) + u(x, y) * u(x, y) + v(x, y) * v(x, y)) / 2;
    }
  }
  return sum;
}

}  // namespace ocean
