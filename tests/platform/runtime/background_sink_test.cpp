#include "platform/runtime/background_sink.hpp"

#include <gtest/gtest.h>
#include <algorithm>
#include <sstream>

#include "support/full_pipe.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

TEST(BackgroundSinkTest, WritesOrCountsEveryLineAfterItsOutputWasBlocked) {
  constexpr std::size_t kLineCount = 3 * BackgroundSink::kMaxQueueSize;
  const TemporaryDirectory directory;
  const FullPipe pipe(directory.get_path() / "pipe");
  const FileDescriptor output(::open((directory.get_path() / "pipe").c_str(), O_WRONLY));
  const std::shared_ptr<BackgroundSink> sink = BackgroundSink::start_sink(output.get());
  for (std::size_t count = 0; count < kLineCount; ++count) {
    sink->queue_text("#\n");
  }
  EXPECT_FALSE(sink->wait_until_written(10ms));

  std::string text;
  for (bool is_written = false; !is_written;) {
    is_written = sink->wait_until_written(1ms);
    for (char character = 0; ::read(pipe.descriptor.get(), &character, 1) == 1;) {
      text += character;
    }
  }
  const std::size_t written_count = std::ranges::count(text, '#');
  EXPECT_GE(2 * written_count, BackgroundSink::kMaxQueueSize);
  std::size_t dropped_count = 0;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    dropped_count += line.find("lines were dropped") != std::string::npos ? std::stoul(line) : 0;
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(written_count + dropped_count, kLineCount);
}

}  // namespace
}  // namespace wabp
