#pragma once

#include <map>

#include "testbed/record/record_chunk.hpp"

namespace wabp {

/// Joins the chunks of a run on several machines, which may come in any order and more than once.
class ChunkAssembler {
 public:
  /// Throws InputError if the chunk has no identifier.
  void add_chunk(ByteSpan encoded_chunk);

  /// Adds each session's chunks, up to its first missing one, to the coordinator's `record`, with the outages that
  /// they show. Throws InputError at a malformed chunk.
  void complete_record(RunRecord& record) const;

 private:
  std::map<ChunkId, std::vector<std::uint8_t>> chunks_;
};

}  // namespace wabp
