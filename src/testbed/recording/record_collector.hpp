#pragma once

#include "testbed/process/channel_server.hpp"
#include "testbed/record/record_chunk.hpp"
#include "testbed/record/stream_file.hpp"
#include "testbed/recording/collector_protocol.hpp"

namespace wabp {

/// Stores the chunks that other hosts send, and confirms them once they are on its disk.
class RecordCollector {
 public:
  /// Throws std::system_error.
  RecordCollector(const SocketAddress& bind_address, const std::filesystem::path& file, std::uint64_t run_id);

  /// Waits for at most kChunkInterval.
  void process_events();

 private:
  void store_chunk(ByteSpan encoded_chunk);

  std::uint64_t run_id_;
  ChannelServer server_;
  StreamFileWriter writer_;
  /// By host and session.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> next_sequences_;
  std::map<ChannelServer::ChannelId, std::uint64_t> unconfirmed_counts_;
  Duration next_sync_at_{};
};

}  // namespace wabp
