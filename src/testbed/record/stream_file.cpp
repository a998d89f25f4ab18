#include "testbed/record/stream_file.hpp"

#include <fmt/core.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>
#include <fstream>

#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"
#include "testbed/record/earlier_records.hpp"
#include "testbed/record/record_codec.hpp"

namespace wabp {
namespace {

struct StreamHeader {
  std::array<char, 8> magic{'w', 'a', 'b', 'p', '-', 's', 't', 'r'};
  std::uint32_t version = kRecordVersion;
  std::uint64_t run_id = 0;
};

/// The part of the file's one zstd frame that a flush produced.
struct StreamBatch {
  std::uint32_t checksum = 0;
  std::vector<std::uint8_t> compressed_bytes;
};

std::uint32_t compute_batch_checksum(ByteSpan bytes) {
  return static_cast<std::uint32_t>(crc32_z(1, bytes.data(), bytes.size()));
}

/// Returns false if the batch is damaged.
bool decompress_batch(ZSTD_DCtx* context, const StreamBatch& batch, std::vector<std::uint8_t>& bytes) {
  if (batch.compressed_bytes.empty() || batch.checksum != compute_batch_checksum(batch.compressed_bytes)) {
    return false;
  }
  ZSTD_inBuffer input{batch.compressed_bytes.data(), batch.compressed_bytes.size(), 0};
  std::array<std::uint8_t, 16384> buffer;
  ZSTD_outBuffer output{};
  do {
    output = {buffer.data(), buffer.size(), 0};
    if (ZSTD_isError(ZSTD_decompressStream(context, &output, &input)) != 0) {
      return false;
    }
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(output.pos));
  } while (input.pos < input.size || output.pos == output.size);
  return true;
}

/// Returns the chunks of the next batch of `contents`, or nullopt if it is incomplete or damaged.
std::optional<std::vector<std::vector<std::uint8_t>>> read_batch(ZSTD_DCtx* context, ByteSpan& contents) try {
  StreamBatch batch;
  decode_record_value(contents, batch);
  std::vector<std::uint8_t> bytes;
  if (!decompress_batch(context, batch, bytes)) {
    return std::nullopt;
  }
  std::vector<std::vector<std::uint8_t>> chunks;
  for (ByteSpan input = bytes; !input.empty();) {
    decode_record_value(input, chunks.emplace_back());
  }
  return chunks;
} catch (const std::length_error&) {
  return std::nullopt;
}

}  // namespace

StreamFileWriter::StreamFileWriter(std::filesystem::path path, std::uint64_t run_id, int compression_level)
    : path_(std::move(path)),
      file_(std::fopen(path_.c_str(), "wbe"), std::fclose),
      context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  check_result(file_ && context_);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, compression_level);
  std::vector<std::uint8_t> bytes;
  encode_record_value(StreamHeader{.run_id = run_id}, bytes);
  check_result(std::fwrite(bytes.data(), bytes.size(), 1, file_.get()) == 1);
  sync_chunks();
  sync_parent_directory(path_);
}

void StreamFileWriter::append_chunk(ByteSpan encoded_chunk) {
  encode_record_value(static_cast<std::uint32_t>(encoded_chunk.size()), batch_);
  batch_.insert(batch_.end(), encoded_chunk.begin(), encoded_chunk.end());
}

void StreamFileWriter::flush_chunks() {
  if (!batch_.empty()) {
    StreamBatch batch{.compressed_bytes = std::vector<std::uint8_t>(ZSTD_compressBound(batch_.size()))};
    ZSTD_inBuffer input{batch_.data(), batch_.size(), 0};
    ZSTD_outBuffer output{batch.compressed_bytes.data(), batch.compressed_bytes.size(), 0};
    errno = ENOMEM;
    check_result(ZSTD_compressStream2(context_.get(), &output, &input, ZSTD_e_flush) == 0);
    batch.compressed_bytes.resize(output.pos);
    batch.checksum = compute_batch_checksum(batch.compressed_bytes);
    batch_.clear();
    std::vector<std::uint8_t> bytes;
    encode_record_value(batch, bytes);
    check_result(std::fwrite(bytes.data(), bytes.size(), 1, file_.get()) == 1);
  }
  check_result(std::fflush(file_.get()) == 0);
}

void StreamFileWriter::sync_chunks() {
  flush_chunks();
  check_result(::fdatasync(::fileno(file_.get())) == 0);
}

void StreamFileWriter::check_result(bool is_successful) const {
  if (!is_successful) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  }
}

std::optional<std::uint64_t> decode_stream(ByteSpan contents, const ChunkVisitor& visitor) {
  StreamHeader header;
  try {
    decode_record_value(contents, header);
  } catch (const std::length_error&) {
    return std::nullopt;
  }
  if (header.magic != StreamHeader{}.magic) {
    throw InputError("not a wabp record stream");
  }
  if (header.version != kRecordVersion) {
    throw InputError(fmt::format("record version {} is not supported; expected {}", header.version, kRecordVersion));
  }
  const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  while (const auto chunks = read_batch(context.get(), contents)) {
    std::ranges::for_each(*chunks, visitor);
  }
  return header.run_id;
}

std::optional<std::uint64_t> read_stream_file(const std::filesystem::path& path, const ChunkVisitor& visitor) try {
  std::ifstream stream(path, std::ios::binary);
  if (!stream) {
    throw InputError(std::strerror(errno));
  }
  return decode_stream(std::vector<std::uint8_t>(std::istreambuf_iterator<char>(stream), {}), visitor);
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", path.string(), error.what()));
}

}  // namespace wabp
