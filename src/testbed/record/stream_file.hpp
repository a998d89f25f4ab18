#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/core/node.hpp"

struct ZSTD_CCtx_s;

// A stream file holds encoded RecordChunk values, and is readable after its writer died; see docs/internals/reports.md.

namespace wabp {

inline constexpr std::string_view kStreamExtension = ".stream";

/// Every function throws std::system_error with the file's path.
class StreamFileWriter {
 public:
  /// Replaces `path`. `compression_level` is zstd's.
  StreamFileWriter(std::filesystem::path path, std::uint64_t run_id, int compression_level);

  void append_chunk(ByteSpan encoded_chunk);
  /// Writes the appended chunks, which then survive the process.
  void flush_chunks();
  /// Also makes them survive a power loss.
  void sync_chunks();

 private:
  void check_result(bool is_successful) const;

  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)> context_;
  std::vector<std::uint8_t> batch_;
};

using ChunkVisitor = std::function<void(ByteSpan encoded_chunk)>;

/// Visits the chunks in the `contents` of a stream file, up to its end or its first damaged batch. Returns the file's
/// run identifier, or nullopt if it ends within its header. Throws InputError if it is no stream of this version.
std::optional<std::uint64_t> decode_stream(ByteSpan contents, const ChunkVisitor& visitor);

/// The same for the file at `path`.
std::optional<std::uint64_t> read_stream_file(const std::filesystem::path& path, const ChunkVisitor& visitor);

}  // namespace wabp
