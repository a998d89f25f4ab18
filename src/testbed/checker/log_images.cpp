#include "testbed/checker/log_images.hpp"

#include <algorithm>

namespace wabp {

LogImage::LogImage(const NodeLog& node_log, Timestamp time) : log(&node_log), taken_at(time) {
  std::uint64_t digest = 0;
  node_log.for_each_entry([&](const LogEntry& entry, ByteSpan bytes) {
    // The salvage must drop it, because it vouches for the damaged entries too.
    if (node_log.is_corrupt && std::holds_alternative<CoverageEntry>(entry)) {
      return;
    }
    const std::uint64_t hash = compute_original_hash(entry, bytes);
    const Window* window = get_window(entry);
    digest += hash;
    entries.push_back({hash, digest, is_replicated(entry), std::holds_alternative<DecisionEntry>(entry),
                       window == nullptr ? std::nullopt : std::optional(*window)});
    hashes.insert(hash);
  });
}

bool LogImage::has_prefix(const LogPosition& position) const {
  return position.entry_count == 0 ||
         (position.entry_count <= entries.size() && entries[position.entry_count - 1].digest == position.digest);
}

const LogImage::Entry* LogImage::find_missing_entry(std::size_t entry_count, const LogImage& other,
                                                    bool is_replicated_only) const {
  for (const Entry& entry : std::span(entries).first(std::min(entry_count, entries.size()))) {
    if ((entry.is_replicated || !is_replicated_only) && !other.hashes.contains(entry.hash)) {
      return &entry;
    }
  }
  return nullptr;
}

LogImages build_log_images(const RunRecord& record) {
  LogImages images;
  for (const ArchivedLog& archive : record.archived_logs) {
    images[archive.log.node].emplace_back(archive.log, archive.at);
  }
  for (const NodeLog& log : record.final_logs) {
    images[log.node].emplace_back(log, kNever);
  }
  for (auto& [node, node_images] : images) {
    std::stable_sort(node_images.begin(), node_images.end(),
                     [](const LogImage& left, const LogImage& right) { return left.taken_at < right.taken_at; });
  }
  return images;
}

}  // namespace wabp
