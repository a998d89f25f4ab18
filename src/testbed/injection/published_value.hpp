#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>

namespace wabp {

/// A value in shared memory with one writer. A writer that is paused or killed never blocks a reader.
template <class T>
class PublishedValue {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  void store(const T& value) {
    const std::uint32_t version = version_.load(std::memory_order_relaxed) + 1;
    slots_[version % 2] = value;
    version_.exchange(version, std::memory_order_acq_rel);
  }

  T load() const {
    while (true) {
      const std::uint32_t version = version_.load(std::memory_order_acquire);
      const T value = slots_[version % 2];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (version_.load(std::memory_order_relaxed) == version) {
        return value;
      }
    }
  }

 private:
  std::atomic<std::uint32_t> version_{0};
  std::array<T, 2> slots_{};
};

}  // namespace wabp
