#include "platform/runtime/background_sink.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>
#include <thread>
#include <utility>

#include "common/core/capacity.hpp"

namespace wabp {
namespace {

/// Discards the text if the descriptor has failed.
void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t size = ::write(descriptor, text.data(), text.size()); size > 0) {
      text.remove_prefix(size);
    } else if (pollfd entry{.fd = descriptor, .events = POLLOUT}; size < 0 && (errno == EAGAIN || errno == EINTR)) {
      ::poll(&entry, 1, -1);
    } else {
      return;
    }
  }
}

}  // namespace

std::shared_ptr<BackgroundSink> BackgroundSink::start_sink(int descriptor) {
  auto sink = std::make_shared<BackgroundSink>();
  std::thread([sink, descriptor] { sink->write_queued_text(descriptor); }).detach();
  return sink;
}

void BackgroundSink::queue_text(std::string_view text) {
  const std::lock_guard lock(mutex_);
  if (queued_text_.size() < kMaxQueueSize) {
    queued_text_ += text;
  } else {
    ++dropped_line_count_;
    count_overflow(Capacity::text_log);
  }
  has_unwritten_text_ = true;
  state_changed_.notify_all();
}

bool BackgroundSink::wait_until_written(Duration timeout) {
  std::unique_lock lock(mutex_);
  return state_changed_.wait_for(lock, timeout, [this] { return !has_unwritten_text_; });
}

void BackgroundSink::log(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  {
    const std::lock_guard lock(mutex_);
    formatter_->format(message, line);
  }
  queue_text({line.data(), line.size()});
}

void BackgroundSink::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void BackgroundSink::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const std::lock_guard lock(mutex_);
  formatter_ = std::move(formatter);
}

void BackgroundSink::write_queued_text(int descriptor) {
  std::string text;
  for (std::unique_lock lock(mutex_);; state_changed_.notify_all()) {
    state_changed_.wait(lock, [this] { return has_unwritten_text_; });
    text.swap(queued_text_);
    const std::size_t dropped_line_count = std::exchange(dropped_line_count_, 0);
    lock.unlock();
    write_text(descriptor, text);
    if (dropped_line_count > 0) {
      write_text(descriptor, fmt::format("{} lines were dropped while this output was blocked\n", dropped_line_count));
    }
    text.clear();
    lock.lock();
    has_unwritten_text_ = !queued_text_.empty();
  }
}

}  // namespace wabp
