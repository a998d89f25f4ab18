#include "common/core/errors.hpp"
#include "testbed/record/chunk_assembler.hpp"
#include "testbed/record/record_codec.hpp"
#include "testbed/record/stream_file.hpp"

/// The input is both a stream file and, because checksums keep a fuzzer out of those, a list of chunks.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  ByteSpan input{data, size};
  ChunkAssembler assembler;
  try {
    decode_stream(input, [&](ByteSpan chunk) { assembler.add_chunk(chunk); });
  } catch (const InputError&) {
  }
  try {
    for (std::vector<std::uint8_t> chunk; !input.empty();) {
      decode_record_value(input, chunk);
      assembler.add_chunk(chunk);
    }
  } catch (const InputError&) {
  } catch (const std::length_error&) {
  }
  const std::vector<HostSession> sessions{{Timestamp{1s}}, {Timestamp{5s}}};
  RunRecord record{.description = RunDescription{.started_at = Timestamp{2s}, .ended_at = Timestamp{10s}},
                   .failures = {.hosts = {{.nodes = {NodeId{0}}, .peer_indices = {1}, .sessions = sessions},
                                          {.nodes = {NodeId{1}}, .peer_indices = {0}, .sessions = sessions}}}};
  try {
    assembler.complete_record(record);
  } catch (const InputError&) {
  }
  return 0;
}
