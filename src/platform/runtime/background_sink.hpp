#pragma once

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/sink.h>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "common/core/time.hpp"

namespace wabp {

/// Writes the text log on a thread of its own, so that a stalled reader or disk blocks no caller. Unlike spdlog's
/// asynchronous logger, it reports the lines that it drops, and lets the process exit while a write is blocked.
class BackgroundSink final : public spdlog::sinks::sink {
 public:
  /// In bytes. Lines past it are dropped and counted.
  static constexpr std::size_t kMaxQueueSize = std::size_t{64} * 1024;

  /// The thread lasts as long as the process, and inherits the caller's scheduling.
  static std::shared_ptr<BackgroundSink> start_sink(int descriptor);

  void queue_text(std::string_view text);
  /// Returns false if `timeout` passes first.
  bool wait_until_written(Duration timeout);

  void log(const spdlog::details::log_msg& message) override;
  void flush() override {}
  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  [[noreturn]] void write_queued_text(int descriptor);

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::unique_ptr<spdlog::formatter> formatter_ = std::make_unique<spdlog::pattern_formatter>();
  std::string queued_text_;
  std::size_t dropped_line_count_ = 0;
  bool has_unwritten_text_ = false;
};

}  // namespace wabp
