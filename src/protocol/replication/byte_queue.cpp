#include "protocol/replication/byte_queue.hpp"

namespace wabp {

ByteQueue::ByteQueue(std::size_t capacity, std::uint16_t max_item_size)
    : capacity_(capacity),
      max_item_size_(max_item_size),
      bytes_(capacity),
      push_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(sizeof(ItemSize) + max_item_size)),
      pop_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(max_item_size)) {}

void ByteQueue::prefault_pages() {
  std::array<std::uint8_t, 4096> page{};
  for (std::size_t offset = 0; offset <= capacity_; offset += page.size()) {
    bytes_.push(page.data(), page.size());
    bytes_.pop(page.data(), page.size());
  }
}

std::optional<ByteSpan> ByteQueue::pop_item() {
  std::array<std::uint8_t, sizeof(ItemSize)> prefix{};
  if (bytes_.pop(prefix.data(), prefix.size()) == 0) {
    return std::nullopt;
  }
  return ByteSpan(pop_buffer_.get(), bytes_.pop(pop_buffer_.get(), std::bit_cast<ItemSize>(prefix)));
}

bool ByteQueue::push_buffered_item(ItemSize size) {
  if (bytes_.write_available() < sizeof size + size) {
    return false;
  }
  // One push publishes the size and the item together.
  std::memcpy(push_buffer_.get(), &size, sizeof size);
  bytes_.push(push_buffer_.get(), sizeof size + size);
  return true;
}

}  // namespace wabp
