#include <algorithm>
#include <cstdlib>

#include "common/wire/record_block.hpp"

/// Decodes a tick count and arbitrary bytes as a block, and checks that its records survive another encoding.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  if (size == 0 || size > 1 + kMaxBlockSize) {
    return 0;
  }
  const RecordBlock block{.tick_count = static_cast<std::uint8_t>(1 + data[0] % kMaxBlockTickCount),
                          .bytes{data + 1, data + size}};
  std::array<std::array<TerminalRecord, kMaxBlockTickCount>, 2> records;
  std::array<StaticVector<TerminalRecord*, kMaxBlockTickCount>, 2> columns;
  for (std::size_t index = 0; index < block.tick_count; ++index) {
    columns[0].push_back(&records[0][index]);
    columns[1].push_back(&records[1][index]);
  }
  if (!decode_block(block, as_span(columns[0]))) {
    return 0;
  }
  const std::optional<RecordBlock> encoded = encode_block(as_span(columns[0]));
  // A record in the encoding of logs loses the fields that it does not announce.
  const bool is_plain = encoded && encoded->bytes.front() % 2 != 0;
  if (encoded && (!decode_block(*encoded, as_span(columns[1])) || (!is_plain && records[0] != records[1]))) {
    std::abort();
  }
  return 0;
}
