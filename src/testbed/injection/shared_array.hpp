#pragma once

#include <sys/mman.h>
#include <memory>
#include <span>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// An array in anonymous shared memory. A forked child inherits the mapping; another program maps the descriptor.
template <class T>
class SharedArray {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  explicit SharedArray(std::size_t size)
      : descriptor_(check_system_call(::memfd_create("wabp-testbed", MFD_CLOEXEC), "memfd_create")),
        byte_count_(std::max<std::size_t>(size * sizeof(T), 1)) {
    check_system_call(::ftruncate(descriptor_.get(), static_cast<off_t>(byte_count_)), "ftruncate");
    void* address = ::mmap(nullptr, byte_count_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
    items_ = static_cast<T*>(address);
    std::uninitialized_value_construct_n(items_, size);
  }
  SharedArray(const SharedArray&) = delete;
  ~SharedArray() { ::munmap(items_, byte_count_); }

  int get_descriptor() const { return descriptor_.get(); }
  T& operator[](std::size_t index) const { return items_[index]; }

 private:
  FileDescriptor descriptor_;
  std::size_t byte_count_;
  T* items_ = nullptr;
};

}  // namespace wabp
