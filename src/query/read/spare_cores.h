// Shares the independent parts of one query among the cores.
#pragma once

#include <cstddef>
#include <functional>

namespace lastin::query {

// How many threads are worth starting for one query.
std::size_t reading_threads();

// Calls work(0) to work(count - 1), on this thread and on as many others as all queries have left
// of reading_threads(). Of those that throw, the lowest one's error is passed on.
void on_spare_cores(std::size_t count, const std::function<void(std::size_t)>& work);

}  // namespace lastin::query
