#pragma once

#include <algorithm>
#include <future>
#include <thread>
#include <vector>

namespace wabp {

/// Splits the indices below `item_count` into a few ranges and calls `process_range(begin, end)` for them
/// concurrently. Rethrows the first exception.
template <class ProcessRange>
void process_in_shards(std::size_t item_count, ProcessRange process_range) {
  constexpr std::size_t kMinShardSize = 256;
  constexpr std::size_t kMaxThreadCount = 8;
  const std::size_t shard_count = std::clamp<std::size_t>(
      std::min<std::size_t>(item_count / kMinShardSize, std::thread::hardware_concurrency()), 1, kMaxThreadCount);
  std::vector<std::future<void>> shards;
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    shards.push_back(std::async(shard == 0 ? std::launch::deferred : std::launch::async, process_range,
                                item_count * shard / shard_count, item_count * (shard + 1) / shard_count));
  }
  for (std::future<void>& shard : shards) {
    shard.get();
  }
}

}  // namespace wabp
