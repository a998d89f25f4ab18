#include "testbed/recording/record_collector.hpp"

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// Senders keep each chunk until its receipt, so a collector that dies between two syncs loses nothing.
constexpr Duration kCollectorSyncInterval = 500ms;
constexpr int kCollectorCompressionLevel = 9;

}  // namespace

RecordCollector::RecordCollector(const SocketAddress& bind_address, const std::filesystem::path& file,
                                 std::uint64_t run_id)
    : run_id_(run_id), writer_(file, run_id, kCollectorCompressionLevel) {
  server_.listen_on(bind_address);
}

void RecordCollector::process_events() {
  pollfd entry = server_.make_poll_entry();
  wait_for_events({&entry, 1}, kChunkInterval);
  server_.process_events([this](ChannelServer::ChannelId id, ControlChannel& channel) {
    channel.receive_messages<CollectorRequest>([&](const ChunkDelivery& delivery) {
      if (delivery.run_id == run_id_ && delivery.encoded_chunk.size() >= sizeof(ChunkId)) {
        store_chunk(delivery.encoded_chunk);
        ++unconfirmed_counts_[id];
      }
    });
  });
  if (read_monotonic_time() < next_sync_at_ || unconfirmed_counts_.empty()) {
    return;
  }
  next_sync_at_ = read_monotonic_time() + kCollectorSyncInterval;
  writer_.sync_chunks();
  for (const auto& [id, chunk_count] : std::exchange(unconfirmed_counts_, {})) {
    if (ControlChannel* channel = server_.find_channel(id)) {
      channel->send_message(CollectorReply{ChunkReceipt{chunk_count}});
    }
  }
}

void RecordCollector::store_chunk(ByteSpan encoded_chunk) {
  ChunkId id;
  ByteSpan input = encoded_chunk;
  decode_record_value(input, id);
  std::uint32_t& next_sequence = next_sequences_[{id.host_index, id.session_index}];
  // A repeated chunk is dropped only if every earlier one is here, which is not so after this collector's restart.
  if (id.sequence >= next_sequence) {
    next_sequence += id.sequence == next_sequence ? 1 : 0;
    writer_.append_chunk(encoded_chunk);
  }
}

}  // namespace wabp
