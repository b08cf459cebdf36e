#pragma once
#include <cstdlib>
#include <cstdio>
#include <map>
#include <string>
inline std::map<std::string,long>& trial_counts() { static std::map<std::string,long> m; return m; }
#define COUNT(n) do { if (TRIAL("COUNT", 0)) ++trial_counts()[n]; } while (0)
#define TRIAL(name, usual) ([] { static const long v = std::getenv("XP_" name) ? std::atol(std::getenv("XP_" name)) : (usual); return v; }())
