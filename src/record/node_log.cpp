#include "record/node_log.hpp"

#include <fmt/core.h>

#include "core/errors.hpp"
#include "wire/codec.hpp"

namespace wabp {

void NodeLog::append_entry(const LogEntry& entry) {
  const std::size_t offset = encoded_entries.size();
  encoded_entries.resize(offset + get_encoded_size(entry));
  Encoder(std::span(encoded_entries).subspan(offset)).write(entry);
}

void NodeLog::for_each_entry(const std::function<void(const LogEntry&, ByteSpan)>& visitor) const {
  Decoder decoder(encoded_entries);
  LogEntry entry;
  for (std::size_t offset = 0; !decoder.is_at_end();) {
    decoder.read(entry);
    if (!decoder.is_valid()) {
      throw InputError(
          fmt::format("the recorded log of node {} has a malformed entry at byte {}", to_underlying(node), offset));
    }
    const ByteSpan bytes = ByteSpan(encoded_entries).subspan(offset, get_encoded_size(entry));
    visitor(entry, bytes);
    offset += bytes.size();
  }
}

NodeLog make_node_log(NodeId node, const LogContents& contents) {
  NodeLog log{.node = node, .saved_entry_count = contents.saved_entry_count, .is_corrupt = contents.is_corrupt};
  for (const LogEntry& entry : contents.entries) {
    log.append_entry(entry);
  }
  return log;
}

}  // namespace wabp
