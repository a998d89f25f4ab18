#include "operations/history/log_page.hpp"
#include "operations/monitor/rollout_directory.hpp"
#include "platform/storage/stored_format.hpp"
#include "protocol/replication/log_batch.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const wabp::ByteSpan input(data, size);
  if (wabp::LogEntry entry; wabp::decode_entry(input, entry) && !std::ranges::equal(wabp::encode_entry(entry), input)) {
    std::abort();  // An entry's hash identifies it only if its encoding is unique.
  }
  wabp::decode_batch(input, wabp::get_max_batch_size(0));
  wabp::LogRecord record;
  wabp::decode_entry_blob(input, record);
  wabp::ByteVector checksummed(input.begin(), input.end());
  wabp::append_encoded(checksummed, wabp::compute_log_hash(input));
  wabp::decode_rollout_state(checksummed);
  wabp::Decoder(input).read_value<wabp::OrderState>();
  try {
    if (size % 2 == 0) {
      wabp::decode_log_page({reinterpret_cast<const char*>(data), size});
    } else {
      wabp::decode_state_blob(checksummed);
    }
  } catch (const wabp::StoreError&) {
  }
  return 0;
}
