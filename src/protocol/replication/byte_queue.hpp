#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <memory>
#include <optional>

#include "common/wire/codec.hpp"

namespace wabp {

/// A bounded queue of byte strings from one thread to one other. After construction it neither locks nor allocates.
class ByteQueue {
 public:
  ByteQueue(std::size_t capacity, std::uint16_t max_item_size);

  /// Maps the queue's pages, so that the producer takes no page fault later. Call it before the first use.
  void prefault_pages();

  /// Producer: appends the encoding of `values` as one item. Returns false if it does not fit.
  template <class... Values>
  bool push_encoded(const Values&... values) {
    Encoder encoder({push_buffer_.get() + sizeof(ItemSize), max_item_size_});
    (encoder.write(values), ...);
    return encoder.is_valid() && push_buffered_item(static_cast<ItemSize>(encoder.get_size()));
  }

  /// Producer.
  std::size_t get_used_size() const { return capacity_ - bytes_.write_available(); }

  /// Consumer.
  bool is_empty() const { return bytes_.read_available() == 0; }

  /// Consumer: removes the oldest item, which stays valid until the next call.
  std::optional<ByteSpan> pop_item();

 private:
  using ItemSize = std::uint16_t;

  bool push_buffered_item(ItemSize size);

  std::size_t capacity_;
  std::size_t max_item_size_;
  boost::lockfree::spsc_queue<std::uint8_t> bytes_;
  std::unique_ptr<std::uint8_t[]> push_buffer_;
  std::unique_ptr<std::uint8_t[]> pop_buffer_;
};

}  // namespace wabp
