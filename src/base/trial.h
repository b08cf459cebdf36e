#pragma once
#include <cstdlib>
#define TRIAL(name, usual) ([] { static const long v = std::getenv("XP_" name) ? std::atol(std::getenv("XP_" name)) : (usual); return v; }())
