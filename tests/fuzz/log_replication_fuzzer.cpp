#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/log_batch.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "protocol/replication/memory_log_store.hpp"

namespace wabp {
namespace {

/// Remembers the master's requests, so that fuzzed fragments can answer them.
struct RequestRecorder final : MessageSender {
  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override {
    if (const auto* request = std::get_if<LogRequest>(&message)) {
      request_hashes[destination] = compute_request_hash(*request);
    }
    return now;
  }

  std::map<NodeId, std::uint64_t> request_hashes;
};

/// The input is a sequence of a sender, a delay in milliseconds and a message.
void deliver_messages(ByteSpan input) {
  MemoryLogStore store;
  const auto service = make_deterministic_log_service(make_log_master(kPrimary), store, Incarnation{1});
  service->append_entry(make_decision_entry(kPrimary, 1));
  RequestRecorder recorder;
  Timestamp now;
  for (Decoder decoder(input); !decoder.is_at_end();) {
    const auto sender = static_cast<NodeId>(decoder.read_value<std::uint8_t>() % 4);
    now += decoder.read_value<std::uint8_t>() * 1ms;
    auto message = decoder.read_value<ReplicationMessage>();
    if (auto* fragment = std::get_if<LogFragment>(&message)) {
      fragment->request_hash = recorder.request_hashes[sender];
      fragment->batch_hash = fragment->fragment_count == 1 ? compute_log_hash(as_span(fragment->bytes)) : 0;
    }
    if (decoder.is_valid()) {
      service->on_message(sender, message);
    }
    service->on_timer(now, recorder);
  }
  if (service->get_status().is_disk_failed || store.get_contents().is_corrupt) {
    std::abort();
  }
}

}  // namespace
}  // namespace wabp

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  wabp::deliver_messages({data, size});
  return 0;
}
